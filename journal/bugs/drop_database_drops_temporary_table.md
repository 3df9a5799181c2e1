# DROP DATABASE dropped temporary tables

- **Found by:** A model that did not write the code, by comparing statements with MySQL 8.4 on real processes.
- **Symptom:** The table's rows were gone, also for another session's drop, and its name stayed taken.
- **Cause:** It was an ordinary table of that database.
- **Fix:** A database's tables are its permanent ones. See [the permanent part](../session-tables.md#the-permanent-part-of-the-catalog).
- **Tests:** `testTemporaryTableOutlivesDatabase`.
