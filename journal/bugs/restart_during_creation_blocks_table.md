# A crash during CREATE TABLE beside a dead store blocked the table

**Found by** a model that did not write the code, by killing stores at random under schema changes. Two runs hit it after 2 and 4 kills, and the previous release in none of 26.

**Symptom.** One of three stores was dead, and a second restarted with its marker. The new partitions, the job and that store's `/ready` waited for the dead store.

**Cause.** The dead store was a voter until the creation had ended. A [replica that is not provably new](../missing-state.md) needs the report of each other voter.

**Fix.** A store that is down when a partition is placed is its learner from the start. If it returns and creates the partition in place of a voter, it substitutes and is promoted.

**Rejected.** Keeping the next partition id in the restart marker: a run of the same disk on another machine may have preceded the partition, and no quorum need have seen it.

**Cost.** None measured. The creation no longer needs a membership change.

**Tests.** `TestRestartDuringACreationBesideADownStoreServes` and `TestReturningStoreCompletesAnInterruptedCreation` in `simulation`.
