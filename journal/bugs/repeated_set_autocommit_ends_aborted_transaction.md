# A repeated SET autocommit ended a skipped transaction

**Found by** a model that did not write the code, in 3 of 6,190 random sessions. 55885d9 has it too.

**Symptom.** With autocommit off, `COMMIT; SET autocommit = 1; BEGIN` got 1213. After a queued `SET autocommit = 1`, the next writes committed alone despite `ROLLBACK`.

**Cause.** The session still had autocommit off, so it took the second `SET` for the change that ends a transaction.

**Fix.** The session keeps the value that the [skipped statements](skipped_begin_commits_writes_alone.md) would have set. Inside a transaction, a
`SET autocommit = 1` that commits under only one of the two values gets 1213 and closes the connection.
A seeded model of the client's transactions, and a review of the rule, found these relatives:

| Case | Now |
|---|---|
| A skipped `EXECUTE` of `BEGIN`, `COMMIT` or `SET autocommit` | Counts as its statement. If the text is unknown, so is the expected value |
| `ROLLBACK TO` gets 1305 in the aborted transaction, and skips more | Any error counts while the transaction is aborted or a change was skipped |
| A second skipped query | Starts from the expected value |
| A query or savepoint before the repeated `SET`, which would be outside its transaction | Refused like a write |

**Rejected.** Keeping the transaction aborted instead of closing the connection: a retry of one query can then fail for ever.

**Cost.** A client that reads before it repeats a prevented `SET autocommit` needs a new connection.

**Test.** `TestRandomSessionsAfterConflict` in `test/clients`, which failed within 4 seeds before the fix and passes 15,000 (`-abort-seeds 15000`), and `TestFailedTransactionStoresNothing`.
