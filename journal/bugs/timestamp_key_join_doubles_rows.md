# In a repeated hour, a join on a TIMESTAMP key doubled rows

- **Found by:** A model that did not write the code, comparing statements in `Europe/Berlin` with MySQL 8.4.
- **Symptom:** `JOIN ... USING (seller, at)` matched the rows of both passes, and `DELETE ... JOIN` removed both. 55885d9 does the same.
- **Cause:** Two `TIMESTAMP` columns compared as local times. MySQL compares instants when it looks one up in an index.
- **Fix:** An equality between two rows compares instants if either column is in an index. `IN` with a subquery hashes instants too. An ordered comparison of rows keeps local times for its ties, so that it stays a total order.
- **Failed attempt:** The first fix left `<>` on local times, so two passes were neither equal nor unequal. Another model found that by comparing all pairs of two tables.
- **Remaining:** MySQL compares local times when its plan uses no index, as for `NOT IN`. hotsplit's result does not depend on the plan.
- **Test:** `repeated_hour.txt` in `sqlengine`.
