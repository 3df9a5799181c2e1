# A foreign key could name a table that was being restored

- **Found by:** A model that did not write the code, which ran `CREATE TABLE` beside an unfinished restore.
- **Symptom:** Inserts were checked against the parent's partial rows, and its new version failed the restore.
- **Cause:** Only the router hid such a table, and the controller resolves a key's parent.
- **Fix:** The controller refuses a new key from a usable table to one that is being loaded.
- **Test:** `TestInterruptedRestoreShowsNoRowsAndResumes` in `internal/tool/backup`.
