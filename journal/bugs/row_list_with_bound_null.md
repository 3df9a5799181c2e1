# `NOT IN` with a bound NULL in a list of rows deleted rows that MySQL keeps

- **Found by:** The project's parameter sweep. The docs listed it as a difference.
- **Symptom:** `DELETE ... WHERE (a, b) NOT IN ((1, ?), (2, 2))` with NULL removed the row (3, 3), as MySQL does for a literal NULL. For a bound one, MySQL removes nothing.
- **Cause:** MySQL sorts a constant list if the subject cannot be NULL and the list has no literal NULL. A search without a match then gives NULL if any row has one.
- **Fix:** Under those conditions a row with a bound NULL is all NULL, which keeps the key ranges of the other rows. Such an execution uses no template.
  A string before a list of several rows is also compared with a date or time as text, as in MySQL.
- **Not covered:** A NULL from a subquery outside [`NOT IN`](row_list_with_later_null.md), and a subject with other functions than `+`, `-`, `*` and `COALESCE`. Both keep the result of a literal NULL.
- **Cost:** One more guard of a cached plan for each placeholder in such a list.
- **Test:** `testdata/cases.txt` in `test/parametersweep`, whose exclusion for these forms is gone.
