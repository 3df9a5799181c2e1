# A stopping router answered a running statement with 1317

**Found by** a model that did not write the code, with SIGTERM during a statement of over 5 s.

**Cause.** The end of the drain cancels a statement as `KILL QUERY` does. Pools keep a connection after 1317, and discard it after 1053.

**Fix.** Such a statement gets 1053 if nothing of it is committed. One that has committed batches, or an open transaction, keeps its own error, which says so.

**Failed attempt.** The first fix missed a statement that waited for a store or a row lock, which built its own error 1317. Another model found that on processes.

**Tests.** `TestCloseAnswersStatementsAndTransactions` in `mysqlserver`, and `TestStoppingRouterEndsALockWait` in `test/rowlocks`.
