# An interrupted CREATE TEMPORARY TABLE got 1180

- **Found by:** Running the statement under a `MAX_STATEMENT_TIME` of 20 ms, after a model that did not write the code had seen 1180 there.
- **Symptom:** 462 of 464 statements reported an unknown outcome, although the table never existed afterwards.
- **Cause:** The error of the controller's call was passed on. It concerns only the table under its internal name.
- **Fix:** The statement reports its interruption, or 1213. So does `CREATE TABLE ... SELECT` before its rename.
- **Tests:** `testInterruptedCreationHasKnownOutcome`.
