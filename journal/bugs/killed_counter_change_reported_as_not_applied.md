# An interrupted ALTER TABLE reported a raised counter as not applied

- **Found by:** A model that did not write the code, killing statements at random times.
- **Symptom:** `ALTER TABLE t AUTO_INCREMENT = n` returned 1317 or 1213, and the counter was n.
- **Cause:** The statement stopped waiting for a request that it had sent.
- **Fix:** It waits for the answer despite `KILL`, and returns 1180 after the request's timeout.
- **Cost:** `KILL` can take that timeout.
- **Test:** `TestRaisedCounterIsNotReportedAsNotApplied` in `sqlengine`.
