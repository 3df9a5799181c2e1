# A skipped COMMIT discarded the writes of a retry

**Found by** a model that did not write the code, by reading the [rule for aborted transactions](statements_commit_alone_after_rollback.md).

**Symptom.** With autocommit off, a client retried a transfer after error 1213, got 1205 from `UPDATE ...; COMMIT`, and repeated that query. Only the credit was stored.

**Cause.** A skipped `COMMIT` ended the aborted transaction after any error, also one after which the client continues.

**Fix.** Only error 1213 does that. A review of the other ways out of the aborted state found one more: `BEGIN` and `SET autocommit = 1`
ended it without validating the reads since the error. They now commit those reads.

**Test.** `TestFailedTransactionStoresNothing` in `test/clients`.
