# mydumper's lock missed tables that were dropped and created again

- **Found by:** A model that did not write the code, with a proxy that delays a worker.
- **Symptom:** It exited with 0, and with old and new tables mixed.
- **Cause:** A dropped table group takes the lock's records with it, and the other groups compared only the number of tables.
- **Fix:** A global lock must have records in every group of the snapshot. As no group need remain, mydumper also [registers its catalog at the controller](../dump-sessions.md#mydumpers-connections).
- **Cost:** mydumper needs a controller, and fails if any table or view is created or dropped while its workers start.
- **Test:** `TestGlobalLockIsBrokenByRecreatedTable` in `internal/sql/sqlengine`, and `TestParallelDumpFailsAfterTablesAreRecreated` in `test/changefeed`.
