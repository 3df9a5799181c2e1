# A table created during a store's pause had no failover without the controllers

**Found by** a model that did not write the code, by pausing a store during `CREATE TABLE`, stopping the controllers, resuming it and killing another store.

**Symptom.** The table gave 1213 with two of three stores running. A store that had been stopped instead answered `/ready` while it was still a learner, so a rolling restart that waited only for that got 1180.

**Cause.** The fix of [restart_needs_forget](restart_needs_forget.md) demoted every voter that missed a creation, and only the controllers promote. A process that has kept running needs no
demotion, because it can prove that the partition is newer than itself.

**Fix.** The controller demotes only a store whose address refuses a connection. For the first 30 s after its start, a store is not ready while it is the learner of a partition with two voters.

**Safety.** The controller makes a subset of the earlier membership changes, and either outcome of the dial is a valid membership. No rule of voting or recovery changes.

**Cost.** A store that is unreachable during the creation, and then restarts, waits for both other voters again.

**What remained.** A store that was stopped during the creation voted only after the controllers had promoted it, like one that was already down.

| Option | Why it was not built |
|---|---|
| Never demote | A lost disk would again block the table until `store forget`, which is worse than waiting for the controllers. |
| The leader promotes by itself | It cannot tell this learner from one that the controllers have demoted on purpose or are moving, without a new field in the replicated descriptor. |

**Second fix.** The leader does promote by itself, after 10 s without an answered heartbeat. Why a learner was demoted turned out not to matter: three voters are never worse than two, and returning
controllers can undo it. What matters is that the saved directory names each learner that a possible sole voter promotes. That holds for one that has voted before, which `Replica.was_voter` records.
A store that is already down therefore starts as a voter of the saved first descriptor, and is then demoted. The dial is gone: every store that misses a creation is demoted.

**Tests.** `TestTableThatARunningStoreMissedFailsOverWithoutControllers` and `TestStoreThatMissedATableIsReadyOnlyAfterItsPromotion` in the simulation.
`TestTableThatAStoppedStoreMissedFailsOverWithoutControllers` tests the second fix.
