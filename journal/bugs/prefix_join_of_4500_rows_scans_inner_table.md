# A join of 4,500 rows by a key prefix validates 130,000 (open)

- **Found by:** A model that did not write the code, trying the [scan of a locked inner table](locked_join_of_50000_orders_gets_1197.md).
- **Symptom:** A transaction that updated the items of 4,500 orders got 1213 at `COMMIT` after an insert for another order. With 3,900 orders it committed. 55885d9 does the same.
- **Cause:** After 4,000 lookups the join scans the whole inner table, although only 500 lookups remain.
- **Not fixed:** No fix was tried. The error is retryable, [the manual](../../docs/queries.md#explain) describes the scan, and without it larger joins get 1197.
  Joins by the whole primary key [are exempt](join_of_4500_rows_scans_inner_table.md).
- **Test:** `TestLargeJoinIgnoresUnjoinedRows` in `sqlengine`, as a known issue.
