# A snapshot query counted its reads twice

- **Found by:** A model that did not write the code, trying the [check of written rows](snapshot_query_misses_source_of_derived_write.md), which caused it.
- **Symptom:** After reading 90,000 rows through a global index and updating one, the repeated query got 1197.
- **Cause:** The transaction's range checks entered the retained set beside the query's own reads, and both counted against its limit of 250,000.
- **Fix:** Range checks do not count. The transaction's limits bound them.
- **Test:** `TestRetainedChecks` in `kvclient`.
