# A joined UPDATE with NOW() read a new value

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4 and 55885d9.
- **Symptom:** With a third table, `SET c.balance = c.balance + o.total, o.total = 0 WHERE o.id = 7 AND o.updated_at < NOW()` added 0. MySQL and 55885d9 add the old total.
- **Cause:** [An unreleased fix](joined_update_reads_assigned_value.md) trusted its list of MySQL's plans for every statement, and assumed that MySQL never defers a constant table.
- **Fix:** Only statements on the allowlist in `query/certainplans.go` can get another result than in 55885d9. The others get that result if a listed plan gives it, and else 1235, as this one does. A first attempt deferred no table for them, which exposed new values to later tables.
- **Failed attempt:** The first allowlist excluded only a direct comparison of an assigned column with a constant. Another model passed it with `o.total > o.paid OR o.due < NOW()`. Any use of that column in a condition now excludes the statement.
- **Test:** `TestJoinedUpdateOutsideAllowlist` in `test/conformance`.
