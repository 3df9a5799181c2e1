# Temporary tables filled the catalog

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** One session's 36 large definitions gave root's `CREATE TABLE` and `CREATE USER` error 3170.
- **Cause:** They counted towards the catalog's 8 MiB.
- **Fix:** They have 512 KiB for each session and 4 MiB in all, apart from that limit.
- **Cost:** A catalog can have 12 MiB.
- **Tests:** `testTemporaryTablesHaveOwnBudget`, `TestTemporaryTablesCannotFillTheCatalog`.
