# A restore failed on one row with large index entries

- **Found by:** A model that did not write the code, reading the restore and then running it on real processes.
- **Symptom:** A row of 1 MB and 17 global indexes that cover it could be backed up, but the restore failed with 1197, also at 55885d9.
- **Cause:** The restore wrote a row and all its entries in one transaction. Each build of an index writes only its own entries, so a table can hold a row that exceeds the limit with all of them.
- **Fix:** If a single row gets 1197, the restore commits each of its entries and then the row. The writes are idempotent, and the final verification compares each index with the table in both directions.
- **Rejected:** A higher limit for the restore, which would enlarge what the stores hold for one commit. Creating the indexes after the load, which can change their declared order, and with it the key that an upsert matches first.
- **Unchanged:** Such a row can be deleted, shortened, and updated in columns that the indexes do not store. An update that rewrites all its large entries gets 1197, as the limit on a transaction says.
- **Test:** `TestRestoreOfRowWithOversizedIndexEntries` in `backup`.
