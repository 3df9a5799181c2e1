# A joined write of 50,000 orders got 1197

- **Found by:** A model that did not write the code, running marketplace workloads on this release and on 55885d9.
- **Symptom:** `UPDATE orders JOIN items` on 100,000 items ran for 30 s and got 1197. 55885d9 took 1.1 s. The lookups also made one seller after another look hot.
- **Cause:** Since [an unreleased fix](small_statement_gets_1197.md), a table that is locked, or has a subquery in its conditions, was never scanned instead of looked up.
- **Fix:** After 4,000 lookups by anything but the whole primary key, such a table is scanned if a count shows that it fits the transaction. With 44,000 orders, the two statements that got 1197 after 60 and 71 s take 5 and 7 s.
- **Cost:** As at 55885d9, that scan also locks and validates rows that match no outer row.
- **Later:** The finder's 50,000 orders still got 1197, because the lookups [counted in addition to the scan](join_counts_lookups_and_scan_twice.md).
- **Test:** `TestJoinNearLimitOfScannedKeys` in `test/clients`.
