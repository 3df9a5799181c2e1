# An import stored values in the wrong columns after a skipped statement

- **Found by:** A model that did not write the code, by reading. No release had the bug.
- **Symptom:** The operator's equivalent of `ADD COLUMN ... AFTER` put the column last. The import went on with exchanged values, and only `--verify` or the cutover noticed.
- **Cause:** The binlog identifies columns by position, and only their number was compared.
- **Fix:** Before the first row of each version of a table, the importer compares the positions with the source's present ones. If they differ, it reads the binlog ahead,
  discounts the columns that later statements may have moved, and stops if a difference remains.
- **Rejected:** Comparing without reading ahead, which would stop a lagging importer for good. The binlog's column names, which neither server writes by default.
- **Cost:** One query for each table and version, and a second read of the backlog up to a statement that has moved a column.
- **Gap:** A backlog that moved the same columns hid a wrong order; see [import_misses_misplaced_column](import_misses_misplaced_column.md).
- **Test:** `TestBinlogEvents/*/order`.
