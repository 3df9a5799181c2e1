# A failed implicit commit looked like an error of its statement

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** `CREATE TABLE` got 3024 while it committed the open transaction. Its retry and the next `COMMIT` succeeded without that transaction's rows. So did 1317, 1197 and 1062, and other statements that commit.
- **Cause:** The commit's error became the statement's, and only 1213 tells a client that its transaction is rolled back.
- **Fix:** An implicit commit that discards writes gives 1213, with the original code and message in its text. Error 1180 stays.
- **Rejected:** Marking the session as aborted, because a repeated `BEGIN` or `ANALYZE TABLE` ends that state without an error.
- **Test:** `TestFailedImplicitCommitIsRetryable` in `internal/sql/sqlengine`.
