# The restore of a view stops a replica

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** The replica stopped with 1146 before any row.
- **Cause:** A restore creates views before their tables, and MySQL creates no invalid view. A backup can also have a view that stays invalid.
- **Fix:** An invalid view is sent as a view of a missing table. Each view is sent again, after its inputs, when it becomes valid.
- **Failed attempts:** The placeholder first had no definer, so it got the applier's account and stopped the replica with 1449. Judging by names alone, the generated test sent a view whose recreated table had a conflicting collation, so the collector now compiles a view before it sends it again.
- **Cost:** Validity follows from names. A restored view that lost a column of one table, and reads a column of that name from another, stays invalid on the replica.
- **Tests:** `TestReplicaFollowsRestoreOfViews`.
