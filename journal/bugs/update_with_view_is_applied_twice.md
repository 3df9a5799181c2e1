# An autocommit `UPDATE` that read a view was applied twice

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** `SET n = n + (SELECT bonus FROM settings) WHERE id = 1` added the bonus twice if any `REVOKE` succeeded meanwhile.
- **Cause:** The views were confirmed after the write, which the store had already committed. The failed confirmation repeated the statement.
- **Fix:** A statement [confirms the catalog](../view-confirmation.md) when it resolves its first view, before it runs. No check of views follows a write.
- **Cost:** One more request to a store for each statement that uses a view.
- **Test:** `TestViewPrivileges/blind_update` in `internal/sql/sqlengine`.
