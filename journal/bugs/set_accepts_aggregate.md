# SET accepted an aggregate beside a subquery

- **Found by:** A model that did not write the code, comparing `SET @a = COUNT(*), @b = (SELECT 1)` with MySQL 8.4.
- **Cause:** With a subquery, the expressions run as the items of a query, where aggregates are valid.
- **Fix:** That query refuses aggregates and window functions of its own.
- **Test:** `user_variables.sql` in `test/conformance/testdata`.
