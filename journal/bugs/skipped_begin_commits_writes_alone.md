# Writes committed alone after a skipped BEGIN

**Found by** a model that did not write the code, with random sessions whose statements are grouped into queries and sent regardless of errors.

**Symptom.** `COMMIT; BEGIN` got error 1213, and the queued inserts of the next transaction were stored despite its `ROLLBACK`.
With autocommit off, `COMMIT; INSERT ...` left a transaction without its first row.

**Cause.** An error skips the rest of its query. The [rule for aborted transactions](statements_commit_alone_after_rollback.md) read only
the last skipped statement, and only to end an aborted transaction.

**Fix.** After error 1213 or 1180, or any failed commit, the session parses all skipped statements (`sqlengine/skipped.go`).

| Case | Rule |
|---|---|
| They would leave a transaction open | It is aborted |
| They would change `autocommit`, or `SET autocommit = 1` itself fails to commit | Until the next `SET autocommit`, a write is refused and closes the connection. It could otherwise commit alone, or be acknowledged and never committed |
| Each retry fails to start the next transaction, as `COMMIT AND CHAIN` does with autocommit off and no `ROLLBACK` | The third failure in a row closes the connection, which would otherwise fail for ever |

**Rejected.** Applying a skipped `SET autocommit`: a client that has read the error expects the old value.

**Cost.** A client in these cases needs one more retry, or a new connection.

**Test.** `TestFailedTransactionStoresNothing` in `test/clients`.
