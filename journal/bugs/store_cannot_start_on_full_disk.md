# A store without a free byte could neither start nor delete data

**Found by** models that did not write the code, with data directories on a tmpfs that they resized. This is also the stores' part of `full_disk_cannot_be_freed`.

**Symptom.** A follower wrote until its disk was full, and then kept its files although its replicas had moved away. A restart panicked. An exceeded quota ended the process.

**Cause.** The reserve applied only to leaders. Every deletion needs a flush first, and every start writes a MANIFEST. A removed replica also waited
for committed entries that its full log could not save.

**Fix.** `diskSpace` in `store` keeps the space of one flush by [dropping appends with rows](two_full_followers_block_reads_and_drop.md). Before that, leaders refuse with 1021 the
writes that have no majority with space, so a majority never stalls. Two ballast files cover a disk that another program fills: one for deletions and
one for the start. `EDQUOT` counts as a full disk, and a write to the MANIFEST waits for space.

**Rejected.** A ballast alone: the follower uses the released space for more rows.

**Cost.** The ballasts take up to 164 MiB on a store and 53 MiB on a controller.

**Tests.** `TestFollowerKeepsTheSpaceToDeleteItsReplica`, `TestMajorityWithoutAFreeByteRestartsAndServesReads` and `TestExceededQuotaStopsNoStore` in `store`.

**Follow-up.** The floor was too small for [a store whose flushes lag](slow_full_store_cannot_flush.md).
