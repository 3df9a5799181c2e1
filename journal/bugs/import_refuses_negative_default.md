# The cutover refused a followed column with DEFAULT (-1)

- **Found by:** A model that did not write the code, which followed about 180 definitions from MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** MySQL prints that default as `(-(1))`. The cluster stored the first form as a literal and the second as an expression, so the definitions differed.
- **Fix:** Parentheses inside a signed literal keep it a literal.
- **Test:** `TestBinlogEvents/mysql/types` in `test/migration`.
