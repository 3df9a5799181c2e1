# A new table got a dead store as its learner

**Found by** a model that did not write the code, as a lead. The test below confirmed it.

**Symptom.** With two stores up, one down and one dead, some partitions of a new table got the dead store as their learner, and no replica on the store that was only restarting.

**Cause.** `addAbsentLearner` chose among the down and the dead stores alike.

**Fix.** It chooses a dead store only if none is down. The membership change is the same, and costs nothing more.

**Test.** `TestNewTablePrefersADownStoreToADeadOneAsLearner` in `controller`.
