# A snapshot applied a new grant to an old definition

- **Found by:** A model that did not write the code, with a script, and by comparison with MySQL 8.4.
- **Symptom:** An account read a column that had been removed from a view before the view was granted to it.
- **Cause:** Names were resolved in the snapshot's catalog, and privileges in the current one.
- **Fix:** If a table or view has changed since the snapshot, and the account or the definer has gained a privilege on its name, the statement gets 1412. So does a query of the metadata.
- **Test:** `TestViewPrivileges/later_grant` in `internal/sql/sqlengine`.
