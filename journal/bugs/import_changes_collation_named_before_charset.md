# A followed table lost a collation that preceded its character set

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** The translation looked for `COLLATE` only in later tokens, and nothing compared definitions.
- **Fix:** It uses the parsed options. The cutover and `--verify` compare columns, keys and constraints.
- **Cost:** One `SHOW CREATE TABLE` for each table during the cutover.
- **Test:** `TestStatementsAreClassifiedAndTranslated` in `follow`, and `TestBinlogEvents/*/definitions` in `test/migration`.
