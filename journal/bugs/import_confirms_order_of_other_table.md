# One confirmed order let the import pass another table's

- **Found by:** A model that did not write the code, which read [the fix of misplaced columns](import_misses_misplaced_column.md) and ran gh-ost's renames on MySQL and MariaDB. No release had the bug.
- **Symptom:** A skipped `RENAME TABLE` replaced two tables. The operator confirmed the printed order of the first. The second had a wrong order, and its rows were stored with exchanged values.
- **Cause:** The confirmation named only the transaction.
- **Fix:** It also names the table.
- **Test:** `TestBinlogEvents/*/others` in `test/migration`.
