# Two rewrites of a view could repeat a column name

**Found by** a model that did not write the code, by dumping and loading 36 views after [those fixes](dumped_view_does_not_load.md), which caused both.

| Symptom | Cause | Fix |
|---|---|---|
| A view with two emoji expressions and the alias `Name_exp_2` was created, and then failed each dump of its database with 1060 | The replaced names were not checked | `CREATE VIEW` gets 1060 |
| The dump of `(SELECT * FROM a, b) IN (SELECT * FROM a, b LIMIT 1)` got 1060 in the cluster | With stars on both sides, the derived table around the `LIMIT` has no column list | If it would repeat a name, the dump keeps the query as written |

**Open:** MySQL refuses the second view in either form.

**Tests:** `TestReplicaKeepsNamesOfRewrittenDefinitions` and `TestDumpKeepsLimitedSubqueryWithRepeatedNames` in `test/changefeed`.
