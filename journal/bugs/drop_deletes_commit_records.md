# A drop deleted commit records, and with them rows of other tables

**Found by** a model that did not write the code, by dropping a transaction's primary table during an outage, on full disks, and beside `DROP TABLEGROUP`.

**Symptom.** Acknowledged rows of another table vanished.

**Cause.** The job gave `DropTable` 20 s to finish the commit records of the table, ignored its failure, and deleted the group. A second job could
delete the group at once. A missing record means an abort. `DROP DATABASE`, `DROP INDEX` of a global index and two drops in one implicit group did the same.

**Fix.** `DropTable` has no timeout, and a job that deletes a group first runs it for the tables of other jobs in that group. It skips a partition only
if a request timed out and the forgotten stores leave that partition no quorum. The planner repairs a group that waits for its deletion.

Answering the client first and keeping the group hidden was rejected: backups would not see its records.

**Cost.** A drop or `TRUNCATE` waits while a participant of one of its commit records is unavailable.

**Tests.** `TestDropKeepsCommitRecordsUntilTheyAreResolved`, `TestDropTableGroupKeepsCommitRecordsOfRunningDrop`,
`TestDropIndexKeepsCommitRecordsUntilTheyAreResolved` and `TestDropGivesUpAPartitionOnlyAfterForget` in `controller`.
