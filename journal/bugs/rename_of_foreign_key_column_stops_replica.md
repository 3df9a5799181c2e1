# A change under a foreign key stops a replica

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** Renaming a key's column while widening another stopped the replica with 1846.
- **Cause:** MySQL renames no column of a foreign key in a copy.
- **Fix:** The feed drops each key whose names, columns or indexes change on either side, and adds it after all tables have changed. That reads no row.
- **Failed attempts:** None. A separate rename was rejected by reading: it conflicts with the names and the generated columns that the statement drops.
- **Cost:** Two more statements for each such key.
- **Tests:** `TestReplicaAppliesStatementsAlike`, `TestReplicaFollowsGeneratedSequences`.
