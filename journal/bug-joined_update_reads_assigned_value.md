# An assignment of a joined UPDATE reads another value than in MySQL

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.
- **Symptom:** `UPDATE products p JOIN feed f ... SET p.price = f.price, p.previous_price = p.price` stored the new price twice. MySQL, whose plan began with `feed`, kept the old one. 55885d9 does the same.
- **Cause:** An assignment read the earlier ones of its own table, and none of another. MySQL updates the first table of its plan during the join, and then computes the other tables' values from that new row and their old rows. It defers the first table too in a self-join, or if its primary key is assigned and is not constant. So results also differed where the order is fixed, as in `LEFT JOIN` and `STRAIGHT_JOIN`.
- **Fix:** hotsplit applies MySQL's rule to the written join order, whatever its own plan is.
- **What remains:** Where MySQL reorders a join, its result can differ, as it still does for the statement above. `docs/sql.md` states the rule.
- **Tests:** `joined_update.sql` in `test/conformance` compares the fixed orders with MySQL; `joined_update.txt` in `sqlengine` has the rule for inner joins.
