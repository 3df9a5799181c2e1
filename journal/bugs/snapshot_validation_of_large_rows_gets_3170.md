# The validation of large written rows got 3170

- **Found by:** A model that did not write the code, trying the [check of written rows](snapshot_query_shows_half_a_transfer.md), which caused it, with rows of 1 MB.
- **Symptom:** Under `WITH CONSISTENT SNAPSHOT`, a query of 300 rows that the transaction had deleted got 3170, and so did every later query. No release had it.
- **Cause:** Each query read those rows again, and held up to 512 of them in memory.
- **Fix:** Each response is compared and dropped. The rows are read again only if their partition has changed: a later point query took 4 ms.
- **Test:** `TestRetainedChecks` in `kvclient`.
