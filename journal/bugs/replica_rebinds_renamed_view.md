# A replica rebinds a renamed view, or stops at it

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster. It is also known as `rename_of_invalid_view_stops_replica`.
- **Symptom:** After `RENAME TABLE`, the replica's view used columns that were added since its creation. If the view was invalid, the replica stopped with 1146.
- **Cause:** A rename was sent as `CREATE OR REPLACE VIEW`.
- **Fix:** It is sent as `RENAME TABLE`, and each definition has the restrictions of `SHOW CREATE VIEW`.
- **Failed attempts:** None.
- **Cost:** None.
- **Tests:** `TestReplicaAppliesStatementsAlike`.
