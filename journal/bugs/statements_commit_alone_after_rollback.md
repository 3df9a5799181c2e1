# Statements committed alone after a rollback

**Found by** a model that did not write the code, running Sequelize checkouts whose statements are issued with `Promise.all`.

**Symptom.** 200 orders for 58 committed checkouts, without a fault.

**Cause.** Error 1213 rolled the transaction back and returned the session to autocommit, as in MySQL. The driver had already
queued the next `INSERT`, which then committed alone. MySQL gives 1213 only for a deadlock; hotsplit also gives it for conflicts and outages.

**Fix.** The session keeps an aborted transaction until the client ends it (`sqlengine/aborted.go`), and commits nothing meanwhile.

| Client | Without a further rule | Rule |
|---|---|---|
| Uses `BEGIN`, has writes queued | Stores half | Writes get 1213 |
| Uses `BEGIN`, sends no `ROLLBACK`, then writes in autocommit | Refused for ever | The connection is closed, so that a pool replaces it |
| Has autocommit off, and retries without `ROLLBACK` | Refused for ever | Statements run, and the next `COMMIT` fails once |
| Sends a whole transaction as one query | Its `COMMIT` is skipped | That `COMMIT` ends the aborted state |

The status flags show a transaction throughout, because Connector/J otherwise omits `ROLLBACK` and `COMMIT`.

**Rejected.** Admitting a write after a pause, or once it is repeated: a queued write looks the same, and a cart can hold one
increment twice. Closing the connection at the first refusal: Sequelize would report a lost connection instead of the retryable error.

**Cost.** A client without `ROLLBACK` needs one more retry, or a new connection.

**Test.** `TestFailedTransactionStoresNothing` in `test/clients`, with go-sql-driver, Sequelize, mysqlclient and Connector/J.
