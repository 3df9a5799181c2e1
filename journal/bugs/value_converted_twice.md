# Values lost or gained digits on their way

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. A `UNION` of three queries showed a count as `2.00`, and `SELECT 1 / 3 INTO @rate` stored 0.3333.
- **Cause:** Set operations converted at each level, and variables got the rounded result of a query. A `FLOAT` default was stored with six digits, and a default in parentheses as if it had none.
- **Fix:** All operands together decide a column's type, and each value is converted once. A query that is assigned to variables keeps its digits. A `FLOAT` default is stored exactly, and `(NOW())` or a `TIMESTAMP` in parentheses as an expression.
- **Test:** `set_operation_types.sql`, `column_defaults.sql` and `user_variables.sql` in `test/conformance/testdata`, and `TestEngine/SelectIntoVariables`.
