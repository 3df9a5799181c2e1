# Creations did not wait for a pending DROP, and a TRUNCATE hid a lost partition

**Found by** a model that did not write the code, which tried to break the [fence](dropped_table_accepts_writes.md).

**Symptom.** During a `DROP`, `CREATE TABLE IF NOT EXISTS` did nothing and a `RENAME` to that name got 1050. A `TRUNCATE` that `store forget --force` completed reported success for an unavailable table.

**Cause.** The router and the controller looked the name up in the catalog before the running fences. A truncated table keeps its partitions, also a lost one.

**Fix.** The controller checks pending changes first, and the router asks it before it reports 1050. Such a `TRUNCATE` ends with an error that names the partition.

**Cost.** One more request to the controller for a `CREATE TABLE` of an existing name.

**Tests.** `TestChangesOntoANameWaitForItsDrop` and `TestTruncateReportsALostPartition` in `controller`; `TestFence` in `sqlengine`.
