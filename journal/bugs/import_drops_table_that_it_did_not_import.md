# A source's DROP TABLE IF EXISTS dropped the cluster's own table

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** Each name that was not excluded in this run counted as imported.
- **Fix:** A drop is restricted to the owned tables, and any other statement or row for another table stops the import. Exclusions are recorded.
- **Test:** `TestBinlogEvents/*/unowned` and `excluded` in `test/migration`.
