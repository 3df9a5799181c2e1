# A dump without definitions omitted the rows of a renamed table

- **Found by:** A model that did not write the code, running `mariadb-dump --no-create-info` beside `RENAME TABLE`.
- **Symptom:** The dump exited with 0 and without those rows: 6 of 6 times, and 2 of 2 at 55885d9.
- **Cause:** The tool skips a table that has no columns in `information_schema`. The fix for complete dumps relied on a `SHOW CREATE TABLE`, which this one does not send.
- **Fix:** That query also gets 1213 if it names a missing table that existed when the lock or the transaction began.
- **Test:** `TestDumpWithoutDefinitionsRefusesColumnsOfMissingTable` in `sqlengine`.
