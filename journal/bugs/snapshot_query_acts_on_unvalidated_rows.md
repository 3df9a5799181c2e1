# A query under WITH CONSISTENT SNAPSHOT assigned variables and returned errors from unvalidated rows

- **Found by:** A model that did not write the code, reading it.
- **Symptom:** `SELECT SUM(n) INTO @n` got 1213, but left a sum with half of a transfer in `@n`. A scalar subquery got 1242 for two rows that never matched at the same time. `LOCK TABLES` uses the same code.
- **Cause:** The validation followed the consumer of the rows, and was skipped after any error. `SELECT ... INTO` also assigned its first row whatever error followed it.
- **Fix:** The validation ends the production of the rows, and also follows an error that can depend on them. `SELECT ... INTO` assigns only after success or such an error, as 1172 is.
- **Cost:** A failing query pays for its validation.
- **Tests:** `consistent_snapshot_into.txt` and `consistent_snapshot_errors.txt` in `test/rowlocks/testdata/hotsplit`.
