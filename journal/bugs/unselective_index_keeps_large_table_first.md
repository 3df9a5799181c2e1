# A joined write locks every row of an unselective index

- **Found by:** A model that did not write the code, reading the [fix for a small outer table](small_outer_table_locks_rejected_rows.md).
- **Symptom:** With 20 promotions and 36,000 active products, `UPDATE products JOIN promotions ... WHERE active = 1` made a checkout of another product, or its own `COMMIT`, fail in 6 of 6 rounds. 55885d9 does the same.
- **Cause:** The scan of the first table locks the rows that its own conditions accept, before the join rejects them.
- **Failed attempt:** Starting with the small table avoids it, but then the lookups lock other sellers' rows, which 55885d9 did not.
- **Fix:** The [logical plan](../logical-plan.md) counts both tables and starts with the smaller. Its lookups are scans of one key with a filter, so they lock no row that the filter rejects.
- **Test:** `TestJoinThroughUnselectiveIndexLocksOnlyJoinedRows` in `sqlengine`.
