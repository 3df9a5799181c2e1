# Sequelize's findOrCreate with a hasMany include got 1213

**Found by** a model that did not write the code, with concurrent calls through Sequelize. A regression of 2cccb31, never released.

**Symptom.** About half of 80 calls, 4 for each key, threw 1213 at `COMMIT`.

**Cause.** Sequelize joins a derived table. Every statement with a nested `SELECT` and several table references counted as having read a row,
so its empty range stayed checked after error 1062.

**Fix.** That assumption now depends on the execution: a subquery has run, or a derived table has produced a row.
An empty derived table, or a correlated subquery without an outer row, passes no value to another table.

**Rejected.** Removing the assumption excuses `n < (SELECT COUNT(*) ...)` again, where the stores filter out all rows.

**Cost.** One more call for each run of a subquery. Not timed. A "find or create" whose query runs an uncorrelated subquery
beside another table reference still got 1213 when it lost the race, until [a later fix](update_or_create_with_subquery_gets_1213.md).

**Test.** `test/rowlocks/testdata/hotsplit/duplicates_find_or_create.txt`.
