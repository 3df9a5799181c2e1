# `NOT IN` with `(?, NULL)` or a subquery in a list of rows deleted rows that MySQL keeps

- **Found by:** A model that did not write the code, by comparing generated lists of rows with MySQL 8.4 after [an earlier fix](row_list_with_bound_null.md).
- **Symptom:** `DELETE ... WHERE (a, b) NOT IN ((?, NULL), (2, 2))` removed the row (3, 3). So did a list with a subquery that returns NULL.
- **Cause:** MySQL notices a literal NULL only among the leading literals of its row. Any other NULL acts as a bound one.
- **Fix:** The same rule. A statement with a NULL beside a placeholder has no template. `NOT IN` tests the subqueries when it runs. All of 2,500 generated lists now match.
- **Not covered:** `IN` with such a subquery is false where MySQL's is NULL, which shows in a select list or under `NOT (...)`. The test would hide its key ranges.
- **Test:** `testdata/cases.txt` in `test/parametersweep`.
