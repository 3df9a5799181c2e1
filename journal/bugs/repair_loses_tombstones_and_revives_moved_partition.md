# Lost tombstones revived a partition that had moved

**Found by** a model that did not write the code, by flipping a bit on two former members in turn, and starting a third that had missed the moves while the controllers were down.

**Symptom.** The three formed a second group. A stale router read an overwritten value from it, and an acknowledged insert was deleted with it.

**Cause.** A store without a tombstone reported that it had never run the replica, and accepted the obsolete snapshot. Such reports ended the recovery. Old disks do the same as the salvage.

**Fix.** A voter without state, or with only a copy that its group has not confirmed, is no evidence of the membership. Unless the verified voters suffice, recovery asks the controller.
See [missing state](../missing-state.md) for the failed first attempt and the cost.

**Tests.** `TestLostTombstonesReviveNoPartition`, `TestLostTombstonesReviveNoMergedPartition` and `TestLostTombstoneAndALaterOldDiskReviveNoPartition` in `simulation`; `recovery/missing_state.txt` in `multiraft`.
