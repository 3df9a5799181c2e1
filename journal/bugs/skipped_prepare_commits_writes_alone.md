# A skipped PREPARE let queued writes commit alone

- **Found by:** A model that did not write the code, reading the handling of skipped statements.
- **Symptom:** After 1213 had skipped `PREPARE p FROM 'BEGIN'`, `EXECUTE p` in a later query got 1243 or ran an older `p`. The next writes committed alone.
- **Cause:** A skipped `PREPARE` was remembered only until the end of its query.
- **Fix:** It drops the older statement, and from then on `EXECUTE` of an unknown name gets 1213 and closes the connection.
- **Cost:** A client that executes the statement without preparing it again needs a new connection.
- **Test:** `TestRandomSessionsAfterConflict` in `test/clients`, which now can send the two statements apart, and reuses names.
