# Scans of an indexed virtual column lost their limits

- **Found by:** A model that did not write the code, running the same statements on 088bac11 after [such columns became computed](indexed_virtual_column_keeps_writers_zone.md).
- **Symptom:** With an index on `DATE(created_at)`, `MAX` read all rows of the seller, and its transaction got 1197. A range with `ORDER BY ... LIMIT 1 FOR UPDATE` locked over 1,000 rows instead of one.
- **Cause:** `MAX` used only the indexes of stored columns. The router checks a range again on the computed value, and a scan with such a filter has no limit.
- **Fix:** A lone `MIN` or `MAX` returns the index's first value, as in MySQL. A locking scan first tries its limit, and keeps the result if all those rows match.
- **Limit:** If one does not match, because its writer had another zone, or the rows exceed 1 MiB, the scan still locks its whole range.
- **Test:** `TestEngine/IndexedVirtualColumnLimits` in `sqlengine`.
