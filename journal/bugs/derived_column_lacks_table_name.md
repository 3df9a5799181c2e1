# Computed columns of derived tables had no table name

- **Found by:** A model that did not write the code, comparing Knex here and on MySQL 8.4.
- **Symptom:** With `nestTables`, `a.n` and `b.n` of two derived tables got one key, and a value vanished.
- **Cause:** Result metadata named the table only for a stored column.
- **Fix:** Every column of a derived or common table has that table's alias.
- **Test:** `TestDerivedColumnsNameTheirTable` in `internal/sql/sqlengine`.
