# An applied CREATE TABLE reported 1146

- **Found by:** A model that did not write the code, checking a record of concurrent DDL against a model.
- **Symptom:** Another client wrote to the new table and dropped it before `CREATE TABLE` had returned. That statement then got 1146, which means not applied. 55885d9 does the same.
- **Cause:** A job ended with that error whenever its table was dropped, also after its catalog change had been committed.
- **Fix:** The job succeeds if nothing of its change is pending.
- **Test:** `TestCreationSucceedsIfItsTableIsDroppedMeanwhile` in `controller`.
