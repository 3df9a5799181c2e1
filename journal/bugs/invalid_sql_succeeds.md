# SQL that MySQL refuses succeeded with another meaning

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `HAVING` on a window function's alias filtered on NULL, and `DELETE ... ORDER BY 2` sorted by a column of the table.
- **Cause:** The compiler lacked these checks.
- **Fix:** MySQL's errors for that alias, for a position in a window or in a write, for an aggregate only in `ORDER BY`, for a size that `CAST` ignored, and for windows that are defined twice or override their base.
  In definitions, `MODIFY` refuses to make a key that serves as the primary key nullable, attributes and key prefixes that a type lacks are refused, and `NCHAR` is `utf8mb3`.
- **Test:** `columnchanges.txt` in `sqlengine`; `column_types.sql` and `invalid_queries.sql` in `test/conformance/testdata`.
