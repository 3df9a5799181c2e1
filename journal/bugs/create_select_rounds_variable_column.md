# A column from a DECIMAL variable rounded later values

- **Found by:** A model that did not write the code, by comparing statements with MySQL 8.4 on real processes.
- **Symptom:** `SELECT @rate` with 1.5 gave a column with one fractional digit. MySQL gives 30.
- **Cause:** A variable has the scale of its value.
- **Fix:** The compilation that derives the columns sees each such variable with scale 30, so expressions and derived tables of it follow.
- **Not chosen:** A flag on the expression would have had to pass through every function, subquery and derived table.
- **Tests:** `testCopyColumnTypes`.
