# An unchecked insert hides a stored row from a snapshot query (open)

- **Found by:** A model that did not write the code, trying the [check of written rows](bug-snapshot_query_misses_source_of_derived_write.md) with `hotsplit_check_inserts = OFF`.
- **Symptom:** A transaction inserted a key, another session moved a row to it, and a sum gave 100 instead of 200: 8 of 8 times, also at 55885d9.
- **Cause:** `retainChecks` and `RollbackStatementsTo` cover only inserts whose key is known to have been absent.
- **Fix:** None was tried. Covering the others would report a plain duplicate as 1213, which a client would retry without end.
- **Test:** `TestRetainedChecks` in `kvclient`, as a known issue.
