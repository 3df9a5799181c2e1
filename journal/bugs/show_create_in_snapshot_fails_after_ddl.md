# `SHOW CREATE TABLE` ended a snapshot after a schema change

- **Found by:** A model that did not write the code, with a script on processes.
- **Symptom:** In `WITH CONSISTENT SNAPSHOT`, it got 1213 or 1146 for an `AUTO_INCREMENT` table that another session had changed, so dumps failed.
- **Cause:** It read the counter with the snapshot's table version, which the partition refuses.
- **Fix:** The controller then reads the counter with the current version. A dropped or truncated table has no counter any more, so its definition has none, with a warning.
- **Test:** `TestShowCreateTableInSnapshotAfterSchemaChange` in `internal/sql/sqlengine`.
