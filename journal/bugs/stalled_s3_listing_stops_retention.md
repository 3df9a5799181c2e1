# One stalled listing stopped all deletion

- **Found by:** A model that did not write the code, whose mock sent the headers of a listing and then nothing.
- **Symptom:** 68 full backups after 150 s, at a retention of 4 s.
- **Cause:** The retention's listings and deletions had no timeout.
- **Fix:** Every request goes through one function for its kind, which sets the timeout.
- **Test:** `TestRetentionKeepsItsPeriodAtEachFault` in `internal/tool/backup`.
