# A join of 4,500 rows by primary key validated 130,000

- **Found by:** A model that did not write the code, reading [the earlier scan of a join's inner table](join_counts_lookups_and_scan_twice.md).
- **Symptom:** The transaction got 1197 with one more scan, and 1213 if an unrelated product changed. 55885d9 does the same.
- **Cause:** That fix also replaced lookups by the whole primary key, which are batched and count as no scanned keys.
- **Fix:** Those keep the limit of ten keys for each lookup.
- **Remaining cost:** A join of 4,500 rows by another key still validates a table of 130,000, so an unrelated insert gives it 1213, as at 55885d9.
- **Test:** `TestJoinNearLimitOfScannedKeys` in `test/clients`.
