# A join of 4,500 rows by a key prefix validates 130,000

- **Found by:** A model that did not write the code, trying the [scan of a locked inner table](locked_join_of_50000_orders_gets_1197.md).
- **Symptom:** A transaction that updated the items of 4,500 orders got 1213 at `COMMIT` after an insert for another order. With 3,900 orders it committed. 55885d9 does the same.
- **Cause:** After 4,000 lookups the join scans the whole inner table, although only 500 lookups remain.
- **Fix:** A transaction looks up as many as 7,800 rows, with 16 ranges in each round trip; see the [logical plan](../logical-plan.md). A larger join still scans, because its lookups could pass the limit on scanned keys.
- **Test:** `TestLargeJoinIgnoresUnjoinedRows` in `sqlengine`.
