# Temporary tables stalled the archive

- **Found by:** A model that did not write the code, with an S3 server that answers in 60 ms.
- **Symptom:** Ten temporary tables a second raised the lag to 33 s within 45 s.
- **Cause:** Each creation and drop was a change of the feed's catalog, which costs a round and two uploads.
- **Fix:** The feed has only the permanent part. See [the permanent part](../session-tables.md#the-permanent-part-of-the-catalog).
- **Tests:** `TestTemporaryTablesAreNoChangeOfTheFeed`.
