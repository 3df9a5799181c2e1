# A restore decoded old rows with a later type

- **Found by:** A model that did not write the code, which emptied a table and changed an `INT` column to `BIGINT UNSIGNED AUTO_INCREMENT`.
- **Symptom:** The restore of the whole cluster failed with "malformed value" until the next full backup.
- **Cause:** To raise the counter, it decoded that column of every change with the final definition.
- **Fix:** It skips the changes of segments whose catalog gives the column another kind of value. If no checkpoint has a table's counter yet, the backup's rows raise it too.
- **Rejected:** Ignoring the error, because some old values decode as wrong numbers.
- **Test:** `TestCounterIgnoresRowsOfAnEarlierType` and `TestCounterWithoutACheckpointExceedsTheRowsOfTheBackup` in `internal/tool/backup`.
