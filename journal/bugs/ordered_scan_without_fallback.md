# Some ordered scans cannot fall back to a narrower index

- **Found by:** It is what remains of [error 1197 for a small range](ordered_write_of_small_range_gets_1197.md), whose entry has the finder and the attempts.
- **Symptom:** `ORDER BY ... LIMIT` got 1197 although another index had few keys to read, if the transaction had a snapshot, or the scan had returned rows.
- **Cause:** A scan that has delivered rows or is in a read set cannot be discarded.
- **Fix:** If the stores apply the limit, the rows are held back until the last, up to 1 MiB, also across ranges and pages. A scan under `WITH CONSISTENT SNAPSHOT` can be discarded, because its read set retains nothing and the snapshot has every index.
- **Cost:** A caller that stops before the limit scans and locks up to it. A snapshot's query that exceeds the limit of keys also pays for the counts, though it may never write.
- **Open:** If the router filters or joins the rows, it evaluates them to know when to stop, and that can read other tables. The snapshot of a `READ ONLY` transaction may lack the other index, and widening it can fail.
- **Test:** `TestValidation/OrderedScanFallback` in `sqlengine`, which also has the expected failure.
