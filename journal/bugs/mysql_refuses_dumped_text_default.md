# MySQL refuses a dumped default of a TEXT, BLOB or JSON column

- **Found by:** A model that did not write the code, loading a dump into MySQL 8.4.
- **Symptom:** `SHOW CREATE TABLE` prints `TEXT DEFAULT ('x')` as `DEFAULT 'x'`. MySQL 8.4 refuses that with 1101, and likewise for `BLOB` and `JSON`.
- **Cause:** A literal default is stored as its value, without the parentheses.
- **Status:** Open; no fix was tried. No data is lost, and the error is explicit. Frameworks parse and repeat the shown defaults, and earlier changes of their form [caused regressions in Rails](rails_loses_json_default.md).
- **Test:** `TestShowCreateTableParenthesizesTextDefault` in `sqlengine` is expected to fail.
