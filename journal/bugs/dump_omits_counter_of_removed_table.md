# A dump omitted the counter of a removed or unavailable table

- **Found by:** A model that did not write the code, running a fault before the `SHOW CREATE TABLE` of `mariadb-dump`.
- **Symptom:** The dump exited with 0 and had the rows but no `AUTO_INCREMENT=`, so the loaded table reused ids. It took a `TRUNCATE` or `DROP` after the snapshot, or 10 s without the counter's partition.
- **Cause:** Both cases only warned, and dump tools ignore warnings.
- **Fix:** The session of a dump tool gets 1412 or 1213. Other sessions keep the warning.
- **Cost:** If the counter's partition is lost, the table's definition can be dumped only after the `ALTER TABLE` that gives it a new counter.
- **Tests:** `TestDumpFailsWithoutCounterOfRemovedTable`, `TestDumpFailsWithoutCounterOfUnavailablePartition` in `internal/sql/sqlengine`.
