# SIGTERM made Django report a committed transaction as not applied

- **Found by:** A model that did not write the code, restarting routers under a Django load and comparing its errors with the stored rows.
- **Symptom:** `atomic()` raised 1053, "not applied", after its `COMMIT` had succeeded. A retry stored the order twice. 55885d9 does the same.
- **Cause:** Django sends `SET autocommit = 1` after `COMMIT`, and reports the error of either as the block's. A stopping router closed the connection as soon as its transaction had ended.
- **Fix:** A connection with `autocommit` off stays until its next command. That runs if it only turns `autocommit` on, and gets 1053 otherwise.
- **Cost:** A router with idle connections that have `autocommit` off takes its full 5 s to stop.
- **Failed attempt:** That alone still gave 1053 after a `COMMIT` in the last 3 ms of the 5 s, as another model showed. Such a connection is now closed without an error, which the client reports as an unknown outcome, as after a crash.
- **Tests:** `TestDrainServesSetAutocommitAfterCommit` and `TestCloseSendsNoErrorRightAfterCommit` in `mysqlserver`.
