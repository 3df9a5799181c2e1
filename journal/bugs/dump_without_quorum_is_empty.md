# `mysqldump` without a majority wrote an empty dump and exited with 0

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** The dump had no table, and ended with "Dump completed".
- **Cause:** The program takes an error of `SHOW TABLES` for an empty list.
- **Fix:** A fault [fails the rest of the tool's session](../dump-sessions.md), and its lists then name an object that it cannot dump.
- **Failed attempts:** Failing all later statements left exit status 0 in the pass over the views, where the program reports almost no error.
- **Test:** `TestDumpIsExactOrFailsAfterErrorAtEachStatement` in `test/changefeed`, and `TestFailedDumpListsPlaceholder` in `internal/sql/sqlengine`.
