# TRUNCATE accepted a table that was being restored

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** It discarded the loaded rows, instead of error 1146.
- **Cause:** The router exempted every statement that needs the `DROP` privilege.
- **Fix:** The controller refuses it, at the moment of the change.
- **Tests:** `TestLoadingTableCannotBeTruncated`.
