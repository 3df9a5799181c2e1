# Error 1062 removed the check of an empty join

**Found by** a model that did not write the code, by running each statement twice in one transaction.

**Symptom.** A join or a recursive common table returned nothing. Another client inserted a row, the transaction's own insert of it got 1062,
the query returned older rows of another table reference, and `COMMIT` succeeded.

**Cause.** The exception for "find or create" was decided for a whole statement. A "find or create" through a join makes the same reads as this join,
so each such rule was too wide for some statements or [too narrow](update_or_create_with_subquery_gets_1213.md) for others.

**Fix.** The compiler decides it for each table reference, in `query/resulttables.go`. Error 1062 outdates a read only if each row that the duplicate adds to the result
is the duplicate itself, possibly joined. A reference that only decides which other rows are returned or changed is auxiliary, and its reads stay checked:
one in a subquery or a recursion, an optional one, and a joined one that is not selected or not the only target.
Whether a statement has a result is now observed before `HAVING` and `LIMIT`, instead of being assumed from its syntax.

**Rejected.** Neither alternative was built.

- Keeping the checks of all joins gives 1213 to `select_related` and to Sequelize's `include`. For that reason a join that selects columns of both tables is still excepted.
- Excepting only the first table of `FROM` misses `SELECT i.line FROM orders o JOIN items i`, and refuses Django's multi-table inheritance, whose duplicate is in the second table.

**Cost.** `COUNT(*)` of a join, or a join that selects only computed values of the duplicate's table, now gets 1213 after a lost race.
One set entry for each range or absent key of an auxiliary table. Not timed.

**Test.** `test/rowlocks/testdata/hotsplit/duplicates_auxiliary_table.txt`.
