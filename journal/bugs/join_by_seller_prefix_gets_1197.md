# A join of small tables by a key prefix got 1197

**Found by** a model that did not write the code, by comparing statements with the previous release and MySQL 8.4.

**Symptom.** An `UPDATE` that joins 3,000 rows on `seller_id` and an unindexed column got 1197, with 100 rows for each seller.

**Cause.** Each outer row scanned its seller's range, and the commit would have repeated every scan. The join's cache hid most such cases
until [an earlier fix](small_statement_gets_1197.md) restricted it.

**Fix.** At the limit, a transaction counts overlapping ranges with the same hash prefix once. Before the commit, the router reads each such range, checks every
scan's digest against those rows, and sends one check without a filter. A row that is read repeatedly through a global index has one check.
A cache of ranges in the join was not built: it would need its own locking, and would not cover separate statements.

**Cost.** Only above the limit: one count and one more read of each range, and 1213 if any row in it changes between that read and the commit.
The router compares each row with each scan of its range. Each scan still runs, and its bounds count toward the 16 MiB.

**Regressions of the fix.** Other models found these on real processes:

| Name | Symptom | Fix | Test |
|---|---|---|---|
| `shared_row_check_hides_found_row` | After error 1062, a query that had returned a row lost its check | A row with a shared check counts as found | `duplicates_repeated_row.txt` |
| `merged_check_fails_limited_writes` | Writes with a `LIMIT` got 1213 for unmatched rows | Their search groups only if it would otherwise get 1197 | `TestSizeLimits` |
| `merged_check_takes_quadratic_time` | A commit of 4,000 lookups in 160,000 rows took over 30 s | 1197 above 50 million comparisons | `TestSizeLimits` |
| `merged_check_keeps_optional_join_scan` | A join's optional scan caused 1213 for unmatched rows | It is discarded at the limit | `TestSizeLimits` |
| `regrouping_near_limit_takes_quadratic_time` | A join of 249,900 keys took 98 s | 1197 above 200,000 grouped keys | `TestSizeLimits` |
| `grouped_limit_fails_limited_write_at_commit` | That lower limit refused a commit of 220,000 keys | The commit uses the full limit | `TestSizeLimits` |
| `merged_check_disables_index_fallback` | Repeated ordered scans of 130,000 keys are grouped instead of using another index, so the commit can get 1213 or 1197 | None; it is the documented cost. 55885d9 gives 1197 | |

**Test.** `TestValidation/RepeatedScans` in `internal/sql/sqlengine`. `TestSizeLimits` reached the limit by repeating one scan, and now presets the count instead.
