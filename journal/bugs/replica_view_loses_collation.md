# A replica's view loses its collation

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** A view that was created under `utf8mb4_bin` ignored case on the replica.
- **Cause:** Each statement had the same connection collation.
- **Fix:** A segment records the view's collation.
- **Failed attempts:** None.
- **Cost:** Cluster version 5.
- **Tests:** `TestReplicaAppliesStatementsAlike`.
