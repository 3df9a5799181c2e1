# A repeated creation emptied a partition

**Found by** a model that did not write the code, by writing to a table whose `CREATE TABLE` waited for a paused store, and then restarting everything with one old disk.

**Symptom.** The next controller leader created the partition again on the old disk and on the paused store. They elected a leader without the rows, for good.

**Cause.** `createReplica` took the absence of a replica as proof that it was new, and started it without recovery. It also reset a truncated log.

**Fix.** A created replica recovers unless the partition is newer than the process, as after a snapshot. A log that an empty replica cannot continue is kept for a snapshot.
See [missing state](../missing-state.md) for the rejected options and the cost.

**Tests.** `TestRepeatedCreationOnAnOldDiskLosesNothing`, `TestRepeatedCreationDoesNotEmptyASoleCopy` and `TestRandomFaultsDuringCreations` in `simulation`; `TestRepeatedCreationKeepsATruncatedLog` in `store`.
