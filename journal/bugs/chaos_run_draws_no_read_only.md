# A short chaos run draws no READ ONLY transaction

**Found by** CI, twice, on a machine with more runnable threads than CPUs.

**Symptom.** `TestLoadOnRunningCluster` failed with "no read only transaction was acknowledged". None had been refused either.

**Cause.** Its 8 s held only 14 or 15 steps of the snapshot workload, and none of them drew that kind.

**Fix.** Until a `READ ONLY` transaction has committed, every short snapshot step is one. The draws and the test's requirements are unchanged.

**Test.** `TestLoadOnRunningCluster`.
