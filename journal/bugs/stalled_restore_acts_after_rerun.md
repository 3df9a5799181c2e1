# A stalled restore dropped the live database after its rerun

- **Found by:** A model that did not write the code, which paused `restore`, ran it again, and resumed the first process.
- **Symptom:** That process exited with 0. It had dropped a database with acknowledged rows, undone a `REVOKE`, or published a table without its foreign key.
- **Cause:** Only the loads were fenced. The other requests acted on a catalog that was read earlier.
- **Fix:** A drop and the publication name the version of a catalog in which the process has just checked their precondition: no tables, or its own unpublished ones with the foreign keys that it has added.
  Each creation in a whole restore likewise requires that no table is in use, [or that its own are still hidden](restore_stops_at_unrelated_table.md); at first it could recreate a dropped table, hidden, and advise dropping the databases.
  The accounts are replaced only at the version of such a catalog. The error no longer advises dropping tables that are in use.
- **Cost:** One more read of the catalog for each of those requests, repeated if the catalog changes meanwhile. A controller of 088bac11 ignores the version.
- **Reviewed later, by reading only, with no loss found:**
  - `restore --table`: its loads, foreign keys and publication name the table's id and version. If the restored table has been renamed or dropped, a late run restores it again under the free name.
  - `BATCH`: each batch evaluates its condition in its own transaction, on the table id of the start. A late batch acts like any late statement.
  - A backup in the archive: plans, span indexes and completions are created exclusively, and a backup's number is freed only below a complete one, which a restore prefers.
    A run that stalls for a whole retention can recreate such a number and report success; its time is restorable from the later backup.
- **Test:** `TestStalledRestoreChangesNothingAfterItsRerun` and `TestStalledRestoreCreatesNoTableAfterItsRerun` in `internal/control/controller`. Only the finder's script has the foreign key.
