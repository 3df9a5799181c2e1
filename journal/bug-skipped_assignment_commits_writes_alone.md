# A skipped assignment let queued writes commit alone

- **Found by:** A model that did not write the code, trying to break the [fix for a skipped PREPARE](bug-skipped_prepare_commits_writes_alone.md).
- **Symptom:** After 1213 had skipped `SET @q = 'BEGIN'`, a queued `PREPARE p FROM @q` failed or prepared an older text. The writes after `EXECUTE p` committed alone.
- **Cause:** Skipped assignments of user variables were not remembered.
- **Fix:** The session keeps their names until each is assigned again. Meanwhile `PREPARE` from any variable, which may be a copy, gets 1213 and closes the connection.
- **Cost:** A client that never repeats the assignment needs a new connection at its next `PREPARE ... FROM @variable`.
- **Test:** The skip scripts of `TestFailedTransactionStoresNothing` in `test/clients`.
