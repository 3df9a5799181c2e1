# An added generated column got other values than in MariaDB

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** The cluster computed it for the existing rows by MySQL's rules.
- **Fix:** Such a statement of MariaDB stops the import.
- **Test:** `TestBinlogEvents/*/session` in `test/migration`.
