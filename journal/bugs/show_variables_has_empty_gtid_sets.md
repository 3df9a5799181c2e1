# `SHOW VARIABLES` had empty GTID sets

- **Found by:** A model that did not write the code, by reading how replication clients find their position.
- **Symptom:** `SHOW GLOBAL VARIABLES LIKE 'gtid_executed'` was empty while `@@gtid_executed` was not.
- **Cause:** The listing used only the variables that need no I/O.
- **Fix:** It reads a set if its `LIKE` or `WHERE` selects it, and omits the row otherwise. Reading it always was rejected: drivers list all variables when they connect, and would fail while no collector runs.
- **Cost:** None.
- **Test:** `TestShowVariablesHasTheGTIDSets`.
