# `CREATE TABLE ... SELECT` gave `DEFAULT NULL` to a column after `DROP DEFAULT`

- **Found by:** A model that did not write the code, by comparing ten forms of query with MySQL 8.4.
- **Symptom:** An `INSERT` without that column stored NULL in the new table. MySQL gives 1364.
- **Cause:** The column's definition is copied as SQL text, which cannot express [that state](dropped_default_stores_null.md).
- **Fix:** The state is copied beside the text. It has no effect on a column that a primary key makes `NOT NULL`.
- **Test:** `column_defaults.sql` in `test/conformance`.
