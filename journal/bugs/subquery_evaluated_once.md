# A subquery ran once where it must run for each row

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. A `LOAD DATA` that looked its seller up stored every row under the first one, and `(SELECT UUID())` gave all rows one value.
- **Cause:** A subquery without a column of an enclosing query counted as a constant. A derived table in a subquery ran twice before it was cached. `INSERT` evaluated all rows before it wrote one.
- **Fix:** Fields of `LOAD DATA` are outer references, and a subquery with a volatile function is volatile. A volatile derived table keeps the rows of its first run. An `INSERT ... VALUES` that reads its own table writes each row before the next, and an upsert does not cache that table.
- **Cost:** A volatile subquery runs for each outer row, so it can take the product of both row counts; a derived table in between avoids that. For `IN` on two `NOT NULL` columns, it reads only the rows with the sought value. The `INSERT` needs round trips for each row.
- **Test:** `volatile_subqueries.sql`, `insert_subqueries.sql` and `load_data.sql` in `test/conformance/testdata`.
