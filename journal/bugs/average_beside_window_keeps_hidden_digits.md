# An average beside a window function kept its hidden digits

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** Under `GROUP BY`, `SUM(CAST(AVG(q) AS SIGNED)) OVER ()` of 2 and 3 gave 2. MySQL gives 3, with and without an index.
- **Cause:** MySQL passes groups to a window through a temporary table, where an average is a decimal with the scale of its type.
- **Fix:** The window stage reads the aggregates of `GROUP BY` in that form.
- **Failed attempt:** Rounding the aggregate's result itself, which changed `HAVING`. MySQL evaluates that before the temporary table.
- **Remaining:** `AVG(a / b)` keeps the hidden digits of each quotient, as `docs/sql.md` says of `SUM`.
- **Cost:** As in MySQL, `AVG(q) * 3` can be 8.0001 beside a window function and 8.0000 without one.
- **Test:** `average_as_integer.sql` in `test/conformance/testdata`.
