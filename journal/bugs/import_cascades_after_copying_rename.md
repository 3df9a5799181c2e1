# An import cascaded deletes that its source did not

- **Found by:** A model that did not write the code, comparing imports with their sources after DDL. No release had the bug.
- **Cause:** After an `ALTER TABLE` that both renames and copies a parent, MySQL 8.4 and MariaDB 10.11 stop applying its referential actions. MariaDB without `foreign_key_checks` does so for a child too. The binlog shows none of that.
- **Wrong guess:** That it took MariaDB and `foreign_key_checks = 0`, because only then does `SHOW CREATE TABLE` keep the old name. The first test failed on MySQL with the checks on.
- **Fix:** The import stops at an `ALTER TABLE` that renames a parent or child with actions and has another clause. For MariaDB, whose `alter_algorithm` is not in the binlog, it stops without one too. `RENAME TABLE` is applied.
- **Test:** `TestBinlogEvents/*/rename`.
