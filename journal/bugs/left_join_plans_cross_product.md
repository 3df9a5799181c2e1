# An inner join to the optional side formed a cross product

**Found by** a model that did not write the code, by reading the planner. On processes, `a LEFT JOIN b ON b.id = a.x JOIN c ON c.id = b.x` took 14 s for 5,000 rows in each table.

**Cause.** Optional members were always joined last, so `c` was joined to `a` without a condition.

**Fix.** A table whose join conditions all wait for an optional member follows that member, unless constants give its whole key.

**Second fix.** With `JOIN d ON d.id = c.x` added, the query still had no answer after 60 s. The [logical plan](../logical-plan.md) makes that outer join an inner one, and orders joins by cost.

**Tests.** `testdata/explain.txt` in `sqlengine` shows the order. `TestJoinOrdersMatchMySQL` compares the rows of random four-table joins.
`TestTwoTablesJoinedToOptionalSideFormNoCrossProduct` in `sqlengine` has the longer chain.
