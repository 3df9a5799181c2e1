# A view let an account lock a table without `LOCK TABLES`

- **Found by:** A model that did not write the code, with a script, and by comparison with MySQL 8.4.
- **Symptom:** An account with only `SELECT` on a table delayed its writes by locking a view of its own.
- **Cause:** `LOCK TABLES` was required only on the view's database.
- **Fix:** The definer or the session must be able to lock each table. Otherwise the statement gets 1356.
- **Test:** `TestViewPrivileges/table_lock` in `internal/sql/sqlengine`.
