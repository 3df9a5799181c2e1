# A dump omitted the rows of a renamed table

- **Found by:** A model that did not write the code, running `mariadb-dump` beside schema changes.
- **Symptom:** After a `RENAME TABLE` that followed its `SHOW CREATE TABLE`, the dump exited with 0 and without those rows: 4 of 4 times, also at 55885d9.
- **Cause:** `information_schema.columns` had no column under the old name, so the tool sent no `SELECT`.
- **Fix:** That query gets 1213 if the table shown last is missing.
- **Test:** `TestDumpRefusesColumnsOfMissingTable` in `sqlengine`.
