# CREATE TABLE ... SELECT without autocommit created an empty table

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** With autocommit off, the statement reported 100 rows, and **the table had none**. `COMMIT` got 1213.
- **Cause:** The fill opened an implicit transaction, and the rename that followed made its commit impossible.
- **Fix:** The fill of a permanent table always runs with autocommit, so it also commits in batches.
- **Tests:** `testCopyCommitsWithoutAutocommit`.
