# The probe of an order's items could miss a row that was being applied

**Found by** a model that did not write the code, by reading the code; it was not seen on a cluster.

**Symptom.** The duplicate of an item could give 1213 at `COMMIT` instead of 1062 at its `INSERT`.

**Cause.** A read may open its iterator while the last run is being committed, if that run did not write its key. That test ignored the probed prefix.

**Fix.** `MayReadLastRun` is true for every probe.

**Cost.** A probe that the row cache cannot answer waits for that commit.

**Test.** `TestOnlyUnwrittenKeysAreReadDuringCommit` in `internal/kv/statemachine`.
