# ONLY_FULL_GROUP_BY refused valid queries

- **Found by:** A model that did not write the code, comparing random queries with MySQL 8.4. No release has the bug.
- **Cause:** The check did not know that `MOD(a, b)` is `a % b`, that `NOT a` fixes `a`, that `NOT IN` rejects NULL, or that a derived table's column is NULL only if its select item is.
- **Fix:** It has these rules.
- **Remaining:** `IS TRUE`, `NOT BETWEEN`, `OR` and `IN (subquery)` do not prove that a column is not NULL, so a query that depends on that gets 1055.
- **Test:** `full_group_by.sql` in `test/conformance/testdata`.
