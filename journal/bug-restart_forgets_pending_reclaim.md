# A restart forgets deleted rows that wait for a compaction

- **Found by:** A model that did not write the code, restarting a store with a full disk.
- **Symptom:** After a `DELETE` of 75 MiB, 14 s at 1 MiB free and a restart, a follower kept 99 to 124 MiB of tables 30 s after it got space. Its peers had about 54. No row was affected.
- **Cause:** From reading: `replica.deletedBytes`, which starts the early compaction, is only in memory.
- **Fix:** None was tried.
- **Test:** None.
