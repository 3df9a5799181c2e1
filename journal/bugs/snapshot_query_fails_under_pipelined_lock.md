# A query under WITH CONSISTENT SNAPSHOT got 1213 for its own pipelined lock

- **Found by:** A model that did not write the code, trying the [check of written rows](snapshot_query_shows_half_a_transfer.md), which caused it, with `hotsplit_pipeline_locks`.
- **Symptom:** 410 of 1,600 transactions that updated and then queried one row got 1213. No release had it.
- **Cause:** The lock returned the row that its predecessor had proposed, and the validation read the stored row before that commit was applied.
- **Fix:** The validation first waits for that commit, as a scan does. All 1,600 commit.
- **Cost:** Such a query ends the pipelining of its rows.
- **Test:** `TestRetainedChecks` in `kvclient`.
