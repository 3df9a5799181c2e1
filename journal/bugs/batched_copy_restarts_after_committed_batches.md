# A batched copy ran again after it had committed rows

- **Found by:** A model that did not write the code, by reading which errors restart a statement, and scripting one.
- **Symptom:** The error counted 9,980 committed rows, and 19,960 were stored.
- **Cause:** Error 1364 can come from an old catalog, so an unrelated schema change made the router repeat the statement.
- **Fix:** An error after a committed batch has its own type, which `mayBeStale` refuses whatever its code.
- **Test:** `TestBatchedCopyIsNotRestartedAfterACommit` in `sqlengine`.
