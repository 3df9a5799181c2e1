# A lost disk and a process restart need forget

**Found by** a model that did not write the code, by creating a table while a killed store still counted as up. The simulation then showed it for a split.

**Symptom.** That store restarts with its disk and its marker, and a second one is lost. The new partition gives 1213 until `store forget`. No write is lost.

**Cause.** The store receives the partition by snapshot, and cannot prove that it has never run that replica. So it waits for both other voters.
For a split it had the proof, but dropped it if its log ended in entries that it did not know to be committed, or if the parent's snapshot came before the first report.

**Fix for a new table.** If only two stores have created a partition, the absent store becomes its learner before the statement returns. A learner needs no
proof, and [substitutes](../substitution.md) for the voter that fails.

*Safety.* This is the membership change that follows the dead timeout, made earlier. No rule of voting or recovery changes, and the quorum is the same two stores.

**Fix for a split.** A replica whose claim is confirmed counts the splits after its applied index as new, unless an entry of its log could change the descriptor.
It postpones a snapshot for up to 2 s until then, which decides only whether the children must wait.

*Safety.* A confirmed claim means that the log is complete and no other lineage has run the replica. A child runs only after this store has applied the split, which
is then in the log and at or below the claim's `InheritIndex`; or after a snapshot has replaced the parent, which the tables or the log's start then show. An entry that is
no split can only be overwritten by a split that this store has never had.

**Cost.** `CREATE TABLE` beside an absent store, if only two others hold a partition, makes one membership change for that partition. The returning store votes once it [is promoted](new_table_loses_failover_without_controllers.md).

**What remained.** The proof for a missed split was in memory, so a second restart between the parent's snapshot and the child's lost it.

| Option | Why it was not built |
|---|---|
| Keep the missed parents, or the first new partition id, in the marker | Unsafe. The disk may have run on another machine, created the replica there, and been rolled back. A new replica needs no reports, so the surviving voter may never have heard of that run, and would confirm the old lineage. |
| The controller records each store's lineage | Safe only if no lineage runs a new replica before the controller has recorded it. After a reboot, splits and copies would then need the controllers. |

**Fix for a second restart.** When a leader asks the store to copy a voter for which it has that proof, the store writes an ordinary claim for that one replica into the marker.
The first option above was unsafe because it covered partitions that did not exist yet. This one exists, so another lineage can run it only after a full recovery, which the peers record.
At first 2 of 6 seeds still failed: the parent was replaced before the child's leader had asked. A snapshot that narrows a replica now waits until 250 ms after its start, unless a quorum needs it.
A claim that gets no log is deleted after ten minutes, like an orphan log.

**Limit.** A log that ends in an unapplied split or move gives no proof, nor does a child whose leader has not asked before the second restart. [Log-only voters](../log-only-voters.md) need none.

**Tests.** `TestTableThatARestartedStoreMissedSurvivesALostDisk`, `TestTableCreatedBesideADownStoreSurvivesALostDisk` and `TestSplitThatARestartedStoreMissedSurvivesALostDisk`
in the simulation. `TestMissedSplitSurvivesASecondRestartAndALostDisk` tests the second restart.
