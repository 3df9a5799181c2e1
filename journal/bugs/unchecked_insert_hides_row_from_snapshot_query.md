# An unchecked insert hid a stored row from a snapshot query

- **Found by:** A model that did not write the code, trying the [check of written rows](snapshot_query_misses_source_of_derived_write.md) with `hotsplit_check_inserts = OFF`.
- **Symptom:** A transaction inserted a key, another session moved a row to it, and a sum gave 100 instead of 200: 8 of 8 times, also at 55885d9.
- **Cause:** `retainChecks` covered only inserts whose key is known to have been absent.
- **Rejected:** Retaining the absence of the other keys would report a plain duplicate as 1213, which a client would retry without end.
- **Fix:** A query that could see a write of its transaction first checks the pending inserts. A duplicate fails it with 1062, as it would the `COMMIT`. The other keys are then known to be absent, and are retained.
- **Cost:** Such a query reads each new key once more.
- **Test:** `TestRetainedChecks` in `kvclient`.
