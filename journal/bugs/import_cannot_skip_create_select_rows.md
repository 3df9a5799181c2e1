# --skip-transaction did not skip the rows of CREATE TABLE ... SELECT

- **Found by:** A model that did not write the code, by reading the importer. No release had the bug.
- **Cause:** One id meant the definition, although an error in the rows printed it too.
- **Fix:** The id skips the whole transaction. An error in the definition prints it with `/definition`.
- **Test:** `TestBinlogEvents/*/select` in `test/migration`.
