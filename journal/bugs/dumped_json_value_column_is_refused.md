# A dump with JSON_VALUE got a syntax error

- **Found by:** A model that did not write the code, loading dumps of MySQL 8.4.
- **Symptom:** A generated column, `CHECK` or view with `JSON_VALUE` got 1064.
- **Cause:** MySQL prints the default type as `RETURNING char(512)`, which the parser lacked.
- **Fix:** That clause is accepted, and any other type gets 1235.
- **Test:** `json_value_returning.sql` in `test/conformance/testdata`.
