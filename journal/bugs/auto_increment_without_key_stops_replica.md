# AUTO_INCREMENT in a table without keys stops a replica

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** The replica stopped with 1075.
- **Cause:** The hidden primary key counted as a key that starts with the column.
- **Fix:** It no longer counts, so the feed omits the attribute.
- **Failed attempts:** None.
- **Cost:** None.
- **Tests:** `TestReplicaAppliesStatementsAlike`.
