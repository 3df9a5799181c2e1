# A bound DATETIME missed the rows of a TIME column

- **Found by:** A model that did not write the code, binding JavaScript `Date` values with mysql2 here and on MySQL 8.4.
- **Symptom:** `opens BETWEEN ? AND ?` and `(id, opens) IN ((1, ?), (2, ?))` found no row, and `DELETE ... WHERE opens NOT BETWEEN ? AND ?` deleted every row. `NULLIF` and the order of rows were wrong too. 55885d9 has the bug.
- **Cause:** One date among the operands of `BETWEEN`, `IN` or a pair of two rows makes all of them dates, so the column got today's date. MySQL gives the placeholder the column's type first.
- **Fix:** `convertBoundDateTimes` reads a bound `DATETIME` as a `TIME` before that rule applies, if the operands with a type of their own are times.
- **Unchanged:** `opens IN (?, ?)` keeps the dates and finds no row, as in MySQL. A plain comparison rounds the bound value to the column's digits, as MySQL does only with an index. `CASE opens WHEN ?` is refused.
- **Test:** `TestBoundDateTimeBesideTimeIsReadAsTime` in `test/clients`.
