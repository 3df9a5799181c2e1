# At cluster version 1, a refused ALTER TABLE dropped indexes

- **Found by:** A model that did not write the code, running `MODIFY ... NOT NULL, DROP INDEX` with one store on f897b38.
- **Cause:** Only the controller refused the change of the column, after the earlier steps.
- **Fix:** The router applies the same rule, `catalog.ValidateGuards`, before the first step.
- **Test:** `TestAlter/StepsAreRefusedTogether` in `sqlengine`.
