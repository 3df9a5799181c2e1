# A restart forgets deleted rows that wait for a compaction

- **Found by:** A model that did not write the code, restarting a store with a full disk.
- **Symptom:** After a `DELETE` of 75 MiB, 14 s at 1 MiB free and a restart, a follower kept 99 to 124 MiB of tables 30 s after it got space. Its peers had about 54. No row was affected.
- **Cause:** `replica.deletedBytes`, which starts the early compaction, was only in memory.
- **Fix:** The count is a field of the applied state, which every batch already writes: a few bytes, and none while it is zero. Estimating it from the file sizes at a start would miss compressible rows.
- **Test:** `TestRestartKeepsCountOfDeletedBytes` in `store`. It checks the count, not the disk usage, which depends on Pebble's own compactions.
