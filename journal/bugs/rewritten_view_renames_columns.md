# Rewriting a view renamed its columns

**Found by** a model that did not write the code, running 34 views and other definitions beside a MySQL 8.4 replica after [those fixes](replica_stops_at_valid_definitions.md).

| Symptom | Cause | Fix |
|---|---|---|
| A column without an alias had another name on a replica or in a dump, so views that select it failed | Removing a hint, wrapping a subquery or restricting a table's columns changed its text | It gets its former text as an alias |
| `(SELECT 1, 2) IN (...)` stopped a replica with 1353 | Any `LIMIT` within the subquery caused a wrap | Only its own does, or that of a set operand |
| `SUM(mark = '👍'), SUM(mark = '👎')` got 1060 | MySQL makes generated names unique, which the check ignored | Only explicit names are checked |
| Renaming a table of 50 CJK characters to a short name stopped a replica | The feed partitioned it under its old name | That follows the rename |

**Open,** without an attempt: a replica stops with 1247 at a view whose subquery in `HAVING` names the alias of an outer aggregate.

**Test.** `TestReplicaKeepsNamesOfRewrittenDefinitions` in `test/changefeed`.
