# A replica recomputes a stored column in another time zone

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** `DATE(timestamp_column)`, written at +09:00, had another date on the replica. A `CHECK` on a `TIMESTAMP` stopped it with 3819.
- **Cause:** A replica evaluates the rules of each row again, in the zone of `BEGIN`, which had none.
- **Fix:** The collector records for each change an offset at which the rules reproduce the row; see [time zones of a replica](../replica-time-zones.md).
- **Failed attempts:** One offset for both rows of an update. The generated test stopped a replica with 1032 in a table without a key, so such an update is now split.
- **Cost:** Cluster version 5, and 8 bytes in each `BEGIN`. The collector evaluates the rules of such tables at least once for each row.
- **Tests:** `TestReplicaAppliesStatementsAlike`, `TestReplicaFollowsGeneratedSequences`.
