# MySQL refuses a dumped default of a TEXT, BLOB or JSON column

- **Found by:** A model that did not write the code, loading a dump into MySQL 8.4.
- **Symptom:** `SHOW CREATE TABLE` prints `TEXT DEFAULT ('x')` as `DEFAULT 'x'`. MySQL 8.4 refuses that with 1101, and likewise for `BLOB` and `JSON`.
- **Cause:** A literal default is stored as its value, without the parentheses.
- **Fix:** `SHOW CREATE TABLE` adds the parentheses. `SHOW COLUMNS`, which [frameworks parse](rails_loses_json_default.md), is unchanged.
- **Test:** `TestMySQLLoadsDumpedLargeObjectDefaults` in `test/conformance`.
