# A view of `mysql.user` used the invoker's privileges

- **Found by:** A model that did not write the code, with a script, and by comparison with MySQL 8.4.
- **Symptom:** An account with `SELECT` on root's view got 1142.
- **Cause:** System tables were resolved with the session's grants.
- **Fix:** The tables of `mysql` and the statement summaries use the view's grants. `information_schema` still shows what the session may see.
- **Test:** `TestViewPrivileges/system_table` in `internal/sql/sqlengine`.
