# Small transactions were applied in parts after a large cascade

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** The lowered size of a part belonged to the source, and was reset only by a batch without parts.
- **Fix:** It belongs to one transaction id.
- **Test:** `TestBinlogEvents/*/cascade` in `test/migration`.
