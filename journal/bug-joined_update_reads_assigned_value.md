# An assignment of a joined UPDATE reads another value than in MySQL

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.
- **Symptom:** `UPDATE products p JOIN feed f ... SET p.price = f.price, p.previous_price = p.price` stored the new price twice. MySQL, whose plan began with `feed`, kept the old one. 55885d9 does the same.
- **Cause:** An assignment read the earlier ones of its own table, and none of another. MySQL updates the first table of its plan during the join, and then computes the other tables' values from that new row and their old rows. It defers the first table too in a self-join, or if its primary key is assigned and is not constant. So results also differed where the order is fixed, as in `LEFT JOIN` and `STRAIGHT_JOIN`.
- **First attempt, reverted:** MySQL's rule, applied to the written join order. A second model, also comparing with MySQL, found that `SET c.balance = c.balance - o.due, o.due = 0 WHERE c.balance >= o.due` then debited 0 instead of 100. MySQL also defers the first table if a later table's condition, or the index that it scans, has an assigned column.
- **Second attempt, not committed:** Also defer the first table if an assigned column is in a join condition or any index. Of 591 random statements with a fixed join order, 127 newly matched MySQL and 13 no longer did. Of 120 typical statements, 14 no longer did. MySQL's result depends on its join order, its index and its constant tables.
- **Status:** Open. Both attempts silently change statements that are right in the released versions, so the released rule stays. `docs/sql.md` states it.
- **Tests:** `TestJoinedUpdateThatReadsAssignedColumn` is expected to fail. `joined_update.sql` in `test/conformance` has the statements that match MySQL, including the debit; `joined_update.txt` in `sqlengine` has the rule.
