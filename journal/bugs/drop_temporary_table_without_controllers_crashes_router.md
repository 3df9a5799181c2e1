# A slow drop of a temporary table crashed the router

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** After a `DROP TEMPORARY TABLE` of 10 s, or an interrupted reset of the session, the router ended with a nil dereference.
- **Cause:** The session zeroed its set of locks, while the release still read it in the background.
- **Fix:** The session only drops its pointer to the set.
- **Tests:** `testInterruptedResetReleasesTables`.
