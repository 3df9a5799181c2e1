# A large DELETE with ORDER BY never ended beside inserts

- **Found by:** A model that did not write the code, testing the [fix of large writes](limited_write_misses_row.md) on 2.5 million rows beside 20,000 inserts/s.
- **Symptom:** `DELETE ... ORDER BY created LIMIT 5000` had no answer after 120 s.
- **Cause:** The router read the watches only between searches. One overflowed during the search, and again during each search that replaced it.
- **Fix:** The router fetches the watches' keys every 200 ms, and charges them to its memory. It takes the range lock once a round has at most 10,000 changed rows, or after three rounds.
- **Failed attempt:** Without those three rounds it never ended beside updates of 15,000 rows, as another model found.
- **Result:** The same statement took 5.9 s (one run).
- **Faster writers:** Beside 200,000 matching inserted rows a second it still had no answer in 45 s, with 148 MB of keys left to read. The rows that a watch may report
  are now limited to the keys of the first search plus 1 million. The statement then gets 1213 with advice, after 13 s in one run.
  Repeated searches have [their own limit](large_write_refused_after_two_rescans.md).
- **Rejected:** A fixed limit of rows or time would refuse a very large table beside slow writers.
- **Cost:** A statement that passes the limit is refused even if the writers were about to stop.
- **Tests:** `TestWatchOutlastsItsCapacity` and `TestLargeWriteIsSerializable/BulkUpdateInEveryRound` in `sqlengine`; `TestWatchEndsAtItsRowLimit` in `kvclient`.
