# A full store never flushed the last part of its log

- **Found by:** A model that did not write the code, by reading [the fix for controllers](full_controller_log_is_never_truncated.md). It was reproduced in the store's tests, not on processes.
- **Symptom:** A full store kept log entries that a flush would have freed. It refused writes, so its log never grew again.
- **Cause:** A flush needed growth of the log. The end of a flush, and the destruction of a replica, counted the whole log as flushed.
- **Fix:** A full store also flushes, every 2 s, while a replica has applied an entry that no table file has.
- **Cost:** None measured. Nothing changes on a disk with space.
- **Test:** `TestFullStoreTruncatesItsLogWithoutFurtherGrowth`.
