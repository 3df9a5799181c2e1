# An assignment of a joined UPDATE read another value than in MySQL

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.
- **Symptom:** `UPDATE products p JOIN feed f ... SET p.price = f.price, p.previous_price = p.price` stored the new price twice. MySQL, whose plan began with `feed`, kept the old one. 55885d9 does the same.
- **Cause:** An assignment read the earlier ones of its own table, and none of another. MySQL changes only the first table of its plan during the join, and defers the others. So results also differed where the order is fixed, as in `LEFT JOIN` and `STRAIGHT_JOIN`.
- **First attempt, reverted:** MySQL's rule, applied to the written join order. A second model, also comparing with MySQL, found that `SET c.balance = c.balance - o.due, o.due = 0 WHERE c.balance >= o.due` then debited 0 instead of 100.
- **Second attempt, not committed:** Also defer the first table if an assigned column is in a join condition or any index. Of 591 random statements with a fixed join order, 127 newly matched MySQL and 13 no longer did. Of 120 typical statements, 14 no longer did.
- **What both missed:** They guessed one plan. Also, MySQL's source and experiments show that a join condition defers nothing if there is only one target, that a table of one row comes first, and that targets are evaluated in the order of `FROM`, not of the plan.
- **Fix:** List the first tables that MySQL's plans can have, and whether each is deferred. If they agree, give that result. Otherwise keep the released rule if a plan gives it, and else refuse with 1235. Matches are also sorted by the primary keys of all stored tables, not only the first.
- **Measured:** 3,000 random joined updates of two or three tables, most of which read an assigned column, ran on MySQL with and without hints. Before a last change for transitive equalities, 1,913 matched MySQL's own plan as before, 619 newly did, and none stopped matching. 322 matched only a hinted plan, 54 were newly refused, and 89 [updated one table through two aliases](joined_update_refuses_two_aliases.md). 3 joins of three tables, each with several matches for a row, matched none of the plans tried.
- **Cost:** The symptom's statement still stores the new price twice unless `feed` must be first, as MySQL does when it begins with `products`. The refusal looks at the statement, not at the rows: 7 of the 54 had one result under all plans tried, 4 of them because they changed no row. A table of one row inside an `IN` subquery is not treated as the first, which gives MySQL's result for `semijoin=off`.
- **Tests:** `TestJoinedUpdatesMatchAPlanOfMySQL` and `joined_update.sql` in `test/conformance`; `joined_update.txt` in `sqlengine` has the choice among plans and the refusal.
