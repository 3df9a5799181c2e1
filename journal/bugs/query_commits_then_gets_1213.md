# A query of several statements committed, and then got 1213 or 1205

- **Found by:** A model that did not write the code, by reading [an earlier fix](shed_select_doubles_committed_insert.md), and sending 14 forms of query beside a held row lock or a broken table lock.
- **Symptom:** Each stored a row and then got an error after which a client repeats its query. Examples are a second write, `EXECUTE`, `SET` with a subquery, `UNLOCK TABLES` and a second transaction.
- **Cause:** The router judged both statements by their first keyword, and replaced only the 1213 of an autocommit `SELECT`.
- **Fix:** The session counts the statements that commit rows or a definition. After one of them, each 1213 or 1205 of the query becomes 1105, and no statement is shed.
  A skipped `COMMIT` then does not end a transaction that the error has rolled back, because a client may continue after 1105.
- **Cost:** Unlike in MySQL, a deadlock in the second transaction of a query is not retried by its error code.
- **Tests:** `TestLockTimeoutAfterCommitInOneQueryIsNotRetryable` and `TestSelectAfterCommittedWriteInOneQueryIsNotRetryable` in `test/clients`.
