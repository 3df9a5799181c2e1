# A followed DROP FOREIGN KEY dropped another key, whose cascade then differed

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** MariaDB names the constraint of `FOREIGN KEY name (...)`, and the cluster numbered it.
- **Fix:** The translation spells the name out, and refuses statements whose numbering is uncertain. The cutover compares the foreign keys.
- **Test:** `TestBinlogEvents/*/definitions` in `test/migration`.
