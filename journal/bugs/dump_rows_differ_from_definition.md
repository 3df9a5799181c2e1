# A dump beside an ALTER TABLE had rows that did not match its CREATE TABLE

- **Found by:** A model that did not write the code, running `mariadb-dump --single-transaction` beside schema changes. With two columns swapped in a loop, 1 of 160 dumps exited 0 with their values exchanged; that one used `--lock-tables`.
- **Cause:** Only rows were validated under `LOCK TABLES` and `WITH CONSISTENT SNAPSHOT`. A schema change between `SHOW CREATE TABLE` and the table's first query went unnoticed.
- **Fix:** Under either, the session records each definition that it shows. A later statement on that table gets 1213 if the definition differs. The session's own schema change clears the record.
- **Rejected:** Comparing table versions would also fail a dump when a block of `AUTO_INCREMENT` values is revoked.
- **Test:** `TestDumpRefusesChangedDefinition` in `internal/sql/sqlengine`.
