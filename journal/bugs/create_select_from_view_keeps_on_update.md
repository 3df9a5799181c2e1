# A copy of a view kept ON UPDATE

- **Found by:** A model that did not write the code, by comparing statements with MySQL 8.4 on real processes.
- **Symptom:** An `UPDATE` of the copy overwrote the saved times.
- **Cause:** Every field that came from a stored column copied its `ON UPDATE`.
- **Fix:** As in MySQL, a column of a view, a derived table, a union or `ROLLUP` has neither that nor the default `CURRENT_TIMESTAMP`.
- **Tests:** `testCopyColumnTypes`.
