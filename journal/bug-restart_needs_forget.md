# A lost disk and a process restart need forget (open)

**Found by** a model that did not write the code, by creating a table while a killed store still counted as up.

**Symptom.** That store restarts with its disk and its marker, and a second one is lost. The new table gives 1213 until `store forget`. No write is lost.

**Cause.** The store receives the partition by snapshot, and cannot prove that it has never run that replica. So it waits for both other voters.

| Option | Why it was not built |
|---|---|
| Keep the first new partition id in the marker | Unsafe. The disk may have run on another machine, created the replica there, and been rolled back. A new replica needs no reports, so the surviving voter may never have heard of that run, and would confirm the old lineage. |
| The controller records each store's lineage | Safe only if no lineage runs a new replica before the controller has recorded it. After a reboot, splits and copies would then need the controllers. |

**Test.** `TestTableThatARestartedStoreMissedSurvivesALostDisk` in the simulation is marked as a known issue.
