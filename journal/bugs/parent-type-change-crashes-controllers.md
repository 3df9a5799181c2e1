# A change of the parent's type during ADD FOREIGN KEY crashed every controller

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Each leader panicked. Without values in the child, both statements succeeded and later writes panicked.
- **Cause:** A pending key's types were not compared, and the commit validated nothing.
- **Fix:** A change is also validated against the outcome of the running ones, and again at its commit. See [schema jobs](../schema-jobs.md).
- **Cost:** A conflicting change waits for the running one.
- **Test:** `TestConflictingChangeWaitsForARunningAlter` and `TestAlterOfAnEarlierReleaseIsValidatedAgain` in `controller`.
