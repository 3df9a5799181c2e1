# DELETE detached rows in another order than MySQL

- **Found by:** A model that did not write the code, comparing [an earlier fix](delete_removes_detached_rows.md) with MySQL 8.4.
- **Symptom:** With a self-referencing `ON DELETE SET NULL`, `WHERE boss IN (5, 9)` kept a row that MySQL deletes. With `LIMIT 100`, `WHERE id = 5 OR boss = 5` deleted one that MySQL keeps.
- **Cause:** That fix assumed a scan of the primary key, and skipped each statement with a `LIMIT`.
- **Fix:** A list of parents is processed in the order of their index, and a `LIMIT` that the matches do not reach is ignored.
- **Kept:** If the matches reach the `LIMIT`, all are deleted, as in the plans of MySQL that sort.
- **Test:** `self_referencing_delete.sql` in `test/conformance/testdata`.
