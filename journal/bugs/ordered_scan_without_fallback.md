# Some ordered scans cannot fall back to a narrower index

- **Found by:** It is what remains of [error 1197 for a small range](ordered_write_of_small_range_gets_1197.md), whose entry has the finder and the attempts.
- **Symptom:** `ORDER BY ... LIMIT` can get 1197 although another index has few keys to read, if the transaction is `READ ONLY` or `WITH CONSISTENT SNAPSHOT`, or the scan has returned rows.
- **Cause:** A scan that has delivered rows or is in a read set cannot be discarded.
- **Open:** Holding the rows back would scan and lock more for a caller that stops before the limit.
- **Test:** `TestValidation/OrderedScanFallback` in `sqlengine` has the expected failure.
