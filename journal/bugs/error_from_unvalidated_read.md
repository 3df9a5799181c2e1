# Errors 1242, 1048 and 1062 came from states that never existed

**Found by** a model that did not write the code, by running statements beside writes that keep an invariant.

**Symptom.** A scalar subquery on the only default address got 1242. `INSERT ... SELECT MAX(number) + 1` got 1062. `CREATE UNIQUE INDEX` got 1062 for duplicates that a `DELETE` had removed.

**Cause.** The error was returned before the reads were validated: by `RunQuery`, by `RunTransaction`, by a prepare, which returns no digests when a mutation fails, and by a page of an index build.

**Fix.** An autocommit statement validates its reads after any error that can depend on rows, and runs again after a conflict. After a prepare's error, a commit with scans
prepares its checks alone, compares them, and evaluates the mutations under those locks. An index build checks a page's locks first; both outcomes are refusals that change nothing.

**Cost.** A failing statement that has read rows pays for their validation, and two more rounds of prepares if a prepare reported the error.

**Test.** `TestErrorOfInconsistentReadsIsNotReturned`, `TestDuplicateOfStaleScanIsAConflict` and `TestBackfillIgnoresDuplicateOfCommittedDelete` in `internal/kv/kvclient`.
