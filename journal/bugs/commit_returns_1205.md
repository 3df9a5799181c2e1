# COMMIT returned 1205 and discarded the transaction

**Found by** a model that did not write the code, by making a commit wait for a row lock.

**Symptom.** `COMMIT` gave 1205, after which a transaction continues. The repeated `COMMIT` succeeded with nothing saved.

**Cause.** A commit waits for the locks that its statements did not take, and returned that wait's error after the session had ended the transaction.

**Fix.** `convertCommitError` turns 1205, 3572 and 3170 into 1213, for explicit and implicit commits.

**Test.** `TestFailedTransactionStoresNothing/lock_timeout_in_COMMIT` in `test/clients`.
