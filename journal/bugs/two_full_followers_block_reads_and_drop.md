# Two full followers blocked reads and DROP TABLE

**Found by** a model that did not write the code, by leaving 40 MiB on two of four stores under a small load.

**Symptom.** Partitions on both stores had no leader. `SELECT` got 1213 and `DROP TABLE` did not return until space was freed outside hotsplit.

**Cause.** Below [the space of one flush](store_cannot_start_on_full_disk.md), the log took 1 MiB more and then refused whole batches. Partitions with a
majority elsewhere spent that on rows. The refused batch blocked the store's only log writer, so no group saved a vote or an entry.

**Fix.** The log refuses nothing that fits. The follower drops an append with rows before Raft sees it, as if it were lost, so it acknowledges nothing unsaved and only
that replica falls behind. Rows without which the partition has no majority may take a quarter of the remaining space, and at least 1 MiB.

**Cost.** An exhausted follower decodes each append twice, and leaders keep resending. A replica that is further behind than that allowance cannot stand in for a voter that fails.

**Tests.** `TestFollowersThatRefuseRowsServeTheirOtherPartitions` and `TestRowsBelowTheFloorAreAdmittedOnlyForAQuorum` in `store`.
