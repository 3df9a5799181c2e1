# A listing without the checkpoints lowered the restored counters

- **Found by:** A model that did not write the code, with an S3 server whose listings omit the checkpoints.
- **Symptom:** `restore` exited with 0, and the table generated values below its earlier `ALTER TABLE ... AUTO_INCREMENT`.
- **Cause:** A checkpoint's name is its timestamp, so only a listing finds it.
- **Fix:** From cluster version 5, a segment repeats the counters that the newest checkpoint has changed. A restore takes them from the segments that it replays, and from those up to the next checkpoint.
- **Rejected:** Only the checkpoint's name in the segment: a collector replaces checkpoints, and an operator may delete a damaged one. A segment for the counters alone, which would keep an idle feed busy.
- **Cost:** About 12 bytes a second for each table whose counter changes, and up to 64 more requests in a restore.
- **What remains:** Counters that change after the last segment are only in checkpoints.
- **Test:** `TestCountersOutlastUnlistedCheckpoints` in `internal/kv/archive`.
