# A batched load kept committing after a `REVOKE`

- **Found by:** A model that did not write the code, by reading; a test then showed it.
- **Symptom:** `LOAD DATA` under `hotsplit_load_batch_rows` committed records that its client sent after the revocation had returned.
- **Cause:** Privileges were checked once, when the statement was compiled.
- **Fix:** Each batch of a load or a copy resolves the statement's names again before it commits. The error counts the committed rows.
- **Test:** `TestViewPrivileges/running_load` in `internal/sql/sqlengine`.
