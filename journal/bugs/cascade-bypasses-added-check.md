# The action of a dropped foreign key bypassed an added CHECK

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Rows that `SET NULL` changed during the statement violated the constraint for good.
- **Cause:** Actions evaluate no rules. Only the final definition was checked for a rule on their columns.
- **Fix:** An action on a column that a pending rule reads gets 1213.
- **Test:** `TestActionOfADroppedKeyRespectsAnAddedRule` in `controller`.
