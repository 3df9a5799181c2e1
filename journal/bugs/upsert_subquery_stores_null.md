# VALUES(column) in a subquery of an upsert was NULL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. The NULL overwrote the stored value.
- **Cause:** `VALUES()` was resolved only in its own block. A row alias also had the columns that the statement did not list.
- **Fix:** It is resolved through the enclosing blocks like a column, and makes the subquery correlated. An unlisted column of an alias gets 1054.
- **Test:** `insert_subqueries.sql` in `test/conformance/testdata`.
