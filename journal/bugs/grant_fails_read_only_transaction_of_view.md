# Any `GRANT` failed a `READ ONLY` transaction that read a view

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** The repeated query left its snapshot and got 1213.
- **Cause:** The confirmation compared the version of all accounts.
- **Fix:** It compares the definitions of the views that the statement uses.
- **Test:** `TestViewPrivileges/unrelated_grant` in `internal/sql/sqlengine`.
