# The dump of some views did not load

**Found by** a model that did not write the code, running 83 views through the feed and through `mysqldump`, into the cluster and MySQL 8.4, after [those fixes](rewritten_view_renames_columns.md).

| Symptom | Cause | Fix |
|---|---|---|
| The dump of `SUM(mark = '👍'), SUM(mark = '👎')` got 1060, also in a cluster with a feed | Its placeholder view has the generated names as aliases | A new view with such a pair names them `Name_exp_N` |
| The dump that starts a replica got 1235 at `IN (SELECT ... LIMIT 1)` | Only the feed rewrote the query | MySQL's `mysqldump` gets that form too |
| A replica stopped with 1353 at `(SELECT 1, 2) IN (SELECT ... LIMIT 1)` | The derived table around the `LIMIT` had one column | It has those of the subqueries |
| After `ADD COLUMN`, the dump of `shop.votes.*` got 1051 in MySQL | A derived table had replaced `votes` | The star loses its database |

**Open,** in `replica_stops_at_rare_definitions`: MySQL removes leading spaces from a select item's name, so a replica stops at a view that selects ` EUR` from another.
Removing them here too would break stored views that select such a name.

**Test.** `TestReplicaKeepsNamesOfRewrittenDefinitions` in `test/changefeed`.
