# A view read another session's temporary table

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** An account with `SELECT` and `CREATE VIEW` on the database read the rows through a view of the catalog's name.
- **Cause:** Views lacked the check of ordinary statements. So did the templates of the plan cache.
- **Fix:** Neither resolves such a name, and no other table can join a temporary table's group.
- **Tests:** `testOtherSessionCannotReachTemporaryTable`.
