# GROUP BY a derived quotient panicked

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. The `SELECT` got error 1180.
- **Cause:** Such a column is an expression that rounds the stored value, and grouping saved it as if it were a column.
- **Fix:** Grouping saves the column below it.
- **Test:** `derived_quotients.sql` in `test/conformance/testdata`.
