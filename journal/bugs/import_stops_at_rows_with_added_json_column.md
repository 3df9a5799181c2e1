# Rows that predate a JSON NOT NULL column stopped the import

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** MySQL stores no bytes for their JSON null.
- **Fix:** That is decoded as null. Documents are printed exactly as by MySQL, with its line feeds in base64.
- **Test:** `TestBinlogEvents/mysql/types` in `test/migration`.
