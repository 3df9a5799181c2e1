# SET read the LAST_INSERT_ID of the last match

- **Found by:** A model that did not write the code, comparing writes with MySQL 8.4.
- **Symptom:** `SET v = LAST_INSERT_ID() WHERE LAST_INSERT_ID(id)` stored 3, 3, 3, also at 55885d9; MySQL stores 1, 2, 3. A sorted write that assigns and reads the value in `WHERE` got 1235 under only some partitionings.
- **Cause:** A write finds all its matches before it evaluates `SET`. The refusal applied only if the router sorted, or [repeated a large search](repeated_search_keeps_insert_id.md).
- **Fix:** The parser refuses with 1235 an `UPDATE` or `DELETE` that calls `LAST_INSERT_ID(expression)` outside `SET` and `LAST_INSERT_ID()` anywhere. That replaces three checks at run time.
- **Rejected:** Carrying each match's value to `SET`. A `WHERE` that reads the value would still depend on the scan order, and need a second rule.
- **Cost:** Such a statement is also refused where it had the right result, for example because it visited one row.
- **Unchanged:** A `WHERE` that reads a value which only `SET` assigns sees the one from before the statement, as in MySQL's plans that sort first.
- **Tests:** `TestInsertIDRefusalDependsOnlyOnStatement` and `TestRepeatedSearchRefusesOrderDependentInsertID` in `sqlengine`.
