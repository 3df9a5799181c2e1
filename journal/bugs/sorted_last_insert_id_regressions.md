# Sorted statements with LAST_INSERT_ID(expression) lost MySQL's result

- **Found by:** A model that did not write the code, comparing [an earlier fix](last_insert_id_of_unchosen_row.md) with its parent and MySQL 8.4. Sorted writes that had been right got 1235. Queries with a window or `SQL_CALC_FOUND_ROWS` assigned another row's id.
- **Cause:** The parser refused every call outside `SET` in a sorted write. The sort repeated the assignments for all rows, although MySQL evaluates them in a window's order, and not for rows that it only counts.
- **Fix:** The parser accepts these writes, and the sort assigns the id of the last chosen row. A block with a sorted window repeats no assignment. `SQL_CALC_FOUND_ROWS` restores the id of the last row returned.
- **Rejected:** Only removing the refusal. A search with a watch evaluates the condition again for rows that changed meanwhile, so the write now records each match's argument by key.
- **Still refused:** A write whose search assigns `LAST_INSERT_ID()` gets 1235 [if it also reads the value](set_reads_final_insert_id.md), because its matches then depend on the scan order.
- **Tests:** `TestSortedWriteReportsOnlyChangedRow`, `TestSortedQueryAssignsIDOfLastRow` and the `Claim` cases of `TestLargeWriteIsSerializable` in `internal/sql/sqlengine`.
- **Rows that `OFFSET` skips** still assigned the value, and a counter in the select list counted them, in scan order. Restoring the value afterwards cannot fix a counter, so such items are now
  evaluated when their row is returned (`lateprojection.go`; `insert_id_offset.sql` in `test/conformance`). After a failed statement MySQL's manual leaves the value undefined, and it stays unchanged here.
