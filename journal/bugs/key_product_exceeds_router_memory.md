# A range of sellers beside a long list of keys got 3170

- **Found by:** A model that did not write the code, comparing large queries with 55885d9 on a router with 256 MiB.
- **Symptom:** `seller BETWEEN 1 AND 30 AND sku IN (...)` with 20,000 keys of 36 characters got 3170. 55885d9 answered it. Integer keys, and `seller IN (...)` with those 30 values, are answered by both.
- **Cause:** The planner expands a small range of sellers for each key, up to 100,000 key ranges. Those are [now charged](compilation_ignores_memory_and_kill.md) with their keys. The remaining keys keep the whole range, so here the expansion saves no read.
- **Fix:** If the expansion or its key ranges get 3170, the planner releases them and plans with the whole ranges. After an expansion that fits, only its key ranges stay charged.
- **Failed attempt:** The first half alone answered 15,000 to 25,000 keys but not 10,000, whose plan fitted and left too little for the rest of the statement.
- **Rejected:** Expanding all keys or none. That would turn lookups in a local index into scans of all sellers, for lists just above the limit of 100,000.
- **Result:** With 256 MiB, a query, a sorted query and an `UPDATE` have the expected row counts for each of 11 lists of 6,000 to 20,000 keys.
- **Cost:** A statement that falls back is planned twice and scans all sellers. `TestCompilationStaysWithinLimits` expected 3170 for such a range; it now expects the answer within the same allocation limit.
- **Test:** `TestSellerRangeBesideLongKeyList` in `sqlengine`.
