# `WITH CONSISTENT SNAPSHOT` gave 1213 after it had committed

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** The statement committed the open transaction, failed to take its snapshot, and asked for a retry.
- **Cause:** Only one of the callers of `Commit` recorded that the statement had committed.
- **Fix:** `Commit` records it, and `FailStatement` replaces 1213 and 1205 for the rest of that statement, whatever its kind.
- **Test:** `TestFailedSnapshotAfterCommitIsNotRetryable` in `internal/sql/sqlengine`.
