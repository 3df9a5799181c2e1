# A cutover succeeded on tables that were dropped and created again

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** Any table with an imported name counted as the copy.
- **Fix:** The checkpoint has the name and id of each table ([design](../import-follow.md#which-tables-the-import-owns)).
- **Test:** `TestBinlogEvents/*/replaced` in `test/migration`.
