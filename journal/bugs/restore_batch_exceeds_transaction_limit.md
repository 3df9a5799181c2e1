# A backup of a table with many wide global indexes could not be restored

- **Found by:** A model that did not write the code, restoring 600 rows with a primary key of 440 characters and 24 global indexes.
- **Symptom:** Every attempt ended with error 1197.
- **Cause:** A batch was limited by its stored rows, but its transaction also holds the entries of each global index.
- **Fix:** A batch that is too large is halved. One row always fits, since a statement has written it.
- **Test:** `TestRestoreOfWideGlobalIndexes` in `internal/tool/backup`.
