# A view took a temporary table's name without privileges

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** `RENAME TABLE own_view TO prices` created the view `prices` if the session had a temporary table of that name.
- **Cause:** The check resolved the name to the session's table, which needs no privilege.
- **Fix:** Views get the refusal that tables had, before any check.
- **Tests:** `testViewCannotTakeTemporaryName`.
