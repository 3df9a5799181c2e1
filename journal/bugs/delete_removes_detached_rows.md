# DELETE removed rows that its own SET NULL had taken out of WHERE

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** With a self-referencing `ON DELETE SET NULL`, `DELETE ... WHERE id = 1 OR parent = 1` deleted the children. MySQL keeps them, unless its plan sorts.
- **Cause:** All matches were read before the first action ran.
- **Fix:** Without `ORDER BY` or [a reached `LIMIT`](delete_detaches_rows_in_other_order.md), a match whose parent is an earlier match is tested again with NULL in its key.
- **Kept:** A row that matches only after the action stays, as in MySQL's plans that sort. Its other plans empty the whole tree for `WHERE parent IS NULL`.
- **Cost:** A `DELETE` of several keys of such a table reads them first.
- **Test:** `self_referencing_delete.sql` in `test/conformance/testdata`.
