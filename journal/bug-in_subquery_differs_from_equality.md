# IN with a subquery of dates matched other rows than =

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `WHERE text IN (SELECT date ...)` missed `'2024-03-05 10:20:30'`, which MySQL and a join match with that day.
- **Cause:** MySQL drops the time of a string column that it compares with a `DATE` column, except in a subquery that it cannot turn into a semijoin. hotsplit followed the exception everywhere.
- **Fix:** `IN` converts as `=` does. The value sweep no longer excludes this case.
- **Cost:** For such a string, `NOT IN` on nullable columns and `IN` in a select list now differ from MySQL, in which one row satisfies both `IN` and `NOT IN`. A constant or a `UNION` keeps the time, as in MySQL.
- **Method:** Ten numeric, temporal and string types were paired in six forms of `IN` and joins, with and without indexes. In each other difference, such as `date IN (SELECT integer)`,
  MySQL's answer changes with its plan: a lookup or a materialized subquery misses rows that its own `=` matches. hotsplit gives the answer of `=`.
- **Test:** `date_subqueries.sql` in `test/conformance/testdata`.
