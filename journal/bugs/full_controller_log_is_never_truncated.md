# The log of a full controller was never truncated

- **Found by:** A model that did not write the code, which tested [the spare files](full_controllers_lose_leader.md) on processes. It replaced views while another program kept three ext4 disks at 0 free bytes.
- **Symptom:** With a catalog of 25 KB, no controller led after about 60 statements. With 360 KB, the first statement failed. Freeing space ended it, and nothing was lost.
- **Cause:** A flush needed growth of the log, and the end of a flush counted the whole log as flushed. If the log filled up during a flush, the entries applied meanwhile kept
  the oldest segment for ever. Also, each statement logs the whole catalog, which did not fit into a recycled segment of 256 KiB.
- **Fix:** A controller flushes at every tick while its log is full. Its segments start at 4 MiB.
- **Cost:** A new controller's log takes 12 MiB instead of 768 KiB.
- **What remains:** A full controller keeps no log for a lagging member, and a full member copies no snapshot. One of three can thus fall behind until it has space, and the group then
  tolerates no failure. A log of an earlier release can still have small segments. Stores had [the same mistake](full_store_keeps_unflushed_log.md).
- **Tests:** `TestFullLogIsTruncatedWithoutFurtherGrowth` and `TestLargeCatalogFitsIntoTheSegmentsOfANewLog` in `controller`.
