# An import applied MariaDB's two-phase ALTER at its start

- **Found by:** A model that did not write the code, with a script against real servers. No release had the bug.
- **Symptom:** With `binlog_alter_two_phase`, rows that were written during a column's move were stored in the wrong columns, and `--cutover` succeeded. A rolled-back `ALTER` was applied.
- **Cause:** The binlog has the text at the start, and again at the commit or rollback. Only a status variable tells them apart.
- **Fix:** Only the commit is applied. The parser now also passes MariaDB's other status variables, of which the map of collations can precede the time zone.
- **Test:** `TestBinlogEvents/mariadb/phases` in `test/migration`. The map of collations has none.
