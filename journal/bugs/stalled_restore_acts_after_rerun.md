# A stalled restore dropped the live database after its rerun

- **Found by:** A model that did not write the code, which paused `restore`, ran it again, and resumed the first process.
- **Symptom:** That process exited with 0. It had dropped a database with acknowledged rows, undone a `REVOKE`, or published a table without its foreign key.
- **Cause:** Only the loads were fenced. The other requests acted on a catalog that was read earlier.
- **Fix:** A drop and the publication name the version of a catalog in which the process has just checked their precondition: no tables, or its own unpublished ones with the foreign keys that it has added.
  Each creation in a whole restore likewise requires that no table is in use; at first it could recreate a dropped table, hidden, and advise dropping the databases.
  The accounts are replaced only at the version of such a catalog. The error no longer advises dropping tables that are in use.
- **Cost:** One more read of the catalog for each of those requests, repeated if the catalog changes meanwhile. A controller of 088bac11 ignores the version.
- **Test:** `TestStalledRestoreChangesNothingAfterItsRerun` and `TestStalledRestoreCreatesNoTableAfterItsRerun` in `internal/control/controller`. Only the finder's script has the foreign key.
