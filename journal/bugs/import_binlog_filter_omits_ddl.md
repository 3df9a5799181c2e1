# A binlog filter could omit DDL of an imported table

- **Found by:** A model that did not write the code, by reading the importer. No release had the bug.
- **Cause:** `binlog-do-db` and `binlog-ignore-db` judge DDL by the session's default database.
- **Fix:** A source with either cannot be followed.
- **Test:** `TestIncompleteBinlogsAreRefused` in `test/migration`.
