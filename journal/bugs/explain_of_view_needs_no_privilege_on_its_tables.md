# `EXPLAIN` showed the tables behind a view

- **Found by:** A model that did not write the code, with a script, and by comparison with MySQL 8.4.
- **Symptom:** `SELECT` and `SHOW VIEW` on one view revealed the tables and indexes of nested views.
- **Cause:** Only the outermost view was checked against the session's privileges.
- **Fix:** The session needs `SELECT` on every input, and `SHOW VIEW` on every nested view. Otherwise it gets 1345.
- **Test:** `TestViewPrivileges/explain` in `internal/sql/sqlengine`.
