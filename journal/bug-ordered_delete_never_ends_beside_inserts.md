# A large DELETE with ORDER BY never ended beside inserts

- **Found by:** A model that did not write the code, testing the [fix of large writes](bug-limited_write_misses_row.md) on 2.5 million rows beside 20,000 inserts/s.
- **Symptom:** `DELETE ... ORDER BY created LIMIT 5000` had no answer after 120 s.
- **Cause:** The router read the watches only between searches. One overflowed during the search, and again during each search that replaced it.
- **Fix:** The router fetches the watches' keys every 200 ms, and charges them to its memory. It takes the range lock only once a round has at most 10,000 changed rows.
- **Result:** The same statement took 5.9 s (one run).
- **Test:** `TestWatchOutlastsItsCapacity` in `sqlengine`.
