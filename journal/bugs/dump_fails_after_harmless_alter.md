# A dump failed after an ALTER TABLE that kept all columns

- **Found by:** A model that did not write the code, running `ADD INDEX`, `DROP INDEX`, `COMMENT` and `SET DEFAULT` between a dump's `SHOW CREATE TABLE` and its `SELECT`. Each gave 1213; MySQL 8.4 dumps the rows.
- **Cause:** [The check of the definition](dump_rows_differ_from_definition.md) compared the whole `CREATE TABLE` text.
- **Fix:** It compares the names, types and order of the columns. Each shown unique key, `NOT NULL` and `CHECK` must also still exist, or the rows might not load.
- **Test:** `TestDumpAcceptsOnlyCompatibleDefinition` in `internal/sql/sqlengine`.
