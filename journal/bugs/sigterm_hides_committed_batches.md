# A stopping router did not report the batches of a load

**Found by** a model that did not write the code, by sending SIGTERM during a batched `LOAD DATA`.

**Symptom.** The client lost its connection without the count of the 3,000 rows that were stored.

**Cause.** At the end of the drain, the server closed each socket together with cancelling its statement.

**Fix.** It cancels first, and gives the connections a second to send their errors, or 1053 in an open transaction.

**Test.** `TestCloseAnswersStatementsAndTransactions` in `mysqlserver`.
