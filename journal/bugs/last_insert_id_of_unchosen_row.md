# A sorted write with LAST_INSERT_ID(id) in WHERE reported another row's id

- **Found by:** A model that did not write the code, comparing client idioms with MySQL 8.4. Five runs of `UPDATE ... WHERE buyer_id IS NULL AND LAST_INSERT_ID(id) ORDER BY id LIMIT 1` changed ids 1 to 5, and each reported 17.
- **Cause:** Unless the scan has the requested order, the router evaluates the condition for all rows, in hash order, and then sorts them. The last call wins.
- **Fix:** An `UPDATE` or `DELETE` with `ORDER BY` gets 1235 if its `WHERE` or `ORDER BY` calls `LAST_INSERT_ID(expression)`. `SET id = LAST_INSERT_ID(id)` reports the changed row.
- **Cost:** The statement is also refused where the scan had the order and the result was right, because acceptance must not depend on the partitioning.
- **Test:** `TestSortedWriteReportsOnlyChangedRow` in `internal/sql/sqlengine`.
- **Queries:** A sorted `SELECT` had the same fault: it returned the right rows, and left the id of the last row scanned. The sort now carries each row's argument and assigns it again when it emits the row, unless the statement also reads `LAST_INSERT_ID()`, as a counter does. `TestSortedQueryAssignsIDOfLastRow` has the results of MySQL 8.4.
- **Later:** [The refusal was narrowed](sorted_last_insert_id_regressions.md).
