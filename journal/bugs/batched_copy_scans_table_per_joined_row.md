# A batched copy scanned a table for each joined row

- **Found by:** A model that did not write the code, timing joins on 088bac11 and after [the fix of omitted rows](batched_copy_skips_matching_rows.md).
- **Symptom:** A copy of 1,000 orders, joined to 320,000 items through `KEY (order_id, status)`, took 65 s instead of 0.56 s.
- **Cause:** That fix refused the index, in which `status` can move a row, but the join was still planned as lookups.
- **Fix:** Such a range is read and validated in a transaction of its own. Above 1,024 keys or 4 MiB, or after three conflicts, the read uses an index with fixed entries.
- **Failed attempt:** With a limit of 16 MiB, validating 12,000 rows beside writes took up to 2 s and timed out.
- **Cost:** The lookups do not overlap: 200 took 0.75 to 0.91 s, against 0.09 to 0.13 s in 088bac11 and 7.8 s before this fix. Each larger range still costs a scan.
- **Test:** `TestBatchedCopyValidatesRangeWithMovingEntries`.
