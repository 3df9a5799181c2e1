# An emoji in an ENUM member became a question mark

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** `SHOW CREATE TABLE` prints in utf8mb3. That also affects MariaDB's defaults and MySQL's expressions.
- **Fix:** The exact text of each member and default with `?` is read, and the table is refused if it differs.
- **Failed attempts:** In MySQL, `information_schema`, `EXPLAIN` and a recursive common table do not show a member. Only a row does, so an unused member with `?` is refused.
- **Test:** `TestImport/emoji_*` in `test/importcopy`.
