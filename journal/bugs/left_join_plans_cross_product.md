# An inner join to the optional side formed a cross product (fixed in part)

**Found by** a model that did not write the code, by reading the planner. On processes, `a LEFT JOIN b ON b.id = a.x JOIN c ON c.id = b.x` took 14 s for 5,000 rows in each table.

**Cause.** Optional members were always joined last, so `c` was joined to `a` without a condition.

**Fix.** A table whose join conditions all wait for an optional member follows that member, unless constants give its whole key.

**Still open.** Two tables that are joined to each other, and through one of them to the optional side, still precede it. With `JOIN d ON d.id = c.x` added, the query had no answer
after 60 s. No fix was tried: deferring both tables replaces a lookup by a scan in other joins, which can give a transaction 1197.

**Tests.** `testdata/explain.txt` in `sqlengine` shows the order. `TestJoinOrdersMatchMySQL` compares the rows of random four-table joins.
`TestTwoTablesJoinedToOptionalSideFormNoCrossProduct` in `sqlengine` is expected to fail.
