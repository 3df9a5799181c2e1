# IN with a subquery of dates matches other rows than = (MySQL contradicts itself)

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `WHERE text IN (SELECT date ...)` misses `'2024-03-05 10:20:30'`, which MySQL and a join match with that day.
- **Cause:** MySQL drops the time of a string column that it compares with a `DATE` column, but in `IN` only under some semijoin plans. hotsplit always keeps it.
- **Failed attempt:** Dropping the time in every such `IN`. Another model found that this differs from MySQL in a select list, under `OR`, in `NOT IN` and against `MAX(date)`,
  where a `DELETE` removed a row that neither `=` nor MySQL matches. It was undone, and the difference is in the docs.
- **Method:** Ten numeric, temporal and string types were paired in six forms of `IN` and joins, with and without indexes. In each other difference, such as `date IN (SELECT integer)`,
  MySQL's answer changes with its plan too: a lookup or a materialized subquery misses rows that its own `=` matches. hotsplit gives the answer of `=`.
- **Test:** `date_subqueries.sql` in `test/conformance/testdata`. The value sweep's exclusion checks MySQL's contradiction. `TestStringWithTimeInSubqueryOfDates` pins hotsplit's result.
- **Decision:** It is a documented difference, because MySQL's result depends on its plan or loses text. `differences_test.go` in `test/conformance` shows that.
