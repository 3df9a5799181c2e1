# A dump during ADD FOREIGN KEY stops a replica

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** The replica stopped with 1505 at `REMOVE PARTITIONING`.
- **Cause:** The dump hid the partitioning for a pending key, which the feed's catalog lacks.
- **Fix:** Only finished keys hide it.
- **Failed attempts:** None.
- **Cost:** None.
- **Tests:** `TestPendingForeignKeyKeepsThePartitioningOfADump`.
