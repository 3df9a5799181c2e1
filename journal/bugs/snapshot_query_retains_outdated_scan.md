# A snapshot query judged a scan that error 1062 had outdated unlike COMMIT

- **Found by:** A model that did not write the code, trying the [check of written rows](snapshot_query_misses_source_of_derived_write.md), which caused the first symptom. The fix's own test found the second.
- **Symptoms:**
  1. An `UPDATE` found no row, a query used another write, and an `INSERT` got 1062 for a row that the `UPDATE` would now find. The next query got 1213. Under `READ COMMITTED`, 55885d9 committed that transaction.
  2. If the first such query came after the 1062, it did not validate that scan or key at all. It could show the duplicate beside a count without it that the transaction had inserted. `COMMIT` gets 1213 for that read.
- **Cause:** A range check entered the retained set once, with its original digest, or never if it was already outdated.
- **Fix:** Each query expects what a `READ COMMITTED` commit does: the duplicates and no other row, or the original result if the read is required.
- **Not a bug:** If a query, not a write, found no row, the next query after the 1062 gets 1213, as at 55885d9. All queries of the transaction must show one state.
- **Test:** `consistent_snapshot_duplicates.txt` in `test/rowlocks/testdata/hotsplit`.
