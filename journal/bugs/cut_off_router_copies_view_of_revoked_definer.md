# A cut-off router copied the view of a revoked definer

- **Found by:** A model that did not write the code, with a script that cuts a router's links.
- **Symptom:** `INSERT ... SELECT` under `hotsplit_insert_batch_rows` copied rows written after the `REVOKE`.
- **Cause:** A batched copy skipped the confirmation, which would have come after its commits.
- **Fix:** A statement [confirms the catalog](../view-confirmation.md) when it resolves its first view, before it runs. Each batch repeats the privilege checks.
- **Cost:** One more request to a store for each statement that uses a view.
- **Test:** `TestLateRouterUsesNoOutdatedView` in `internal/sql/sqlengine`, and `TestViewPrivileges/running_load` in `internal/sql/sqlengine`.
