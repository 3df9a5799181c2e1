# A cut-off router served a revoked view after a constant row

- **Found by:** A model that did not write the code, with a script that cuts a router's links.
- **Symptom:** `SELECT 'id', 'amount' UNION ALL SELECT * FROM report` returned rows written after the definer had lost `SELECT`.
- **Cause:** The views were confirmed before the first row, which preceded the first request to a store.
- **Fix:** A statement [confirms the catalog](../view-confirmation.md) when it resolves its first view, before it runs.
- **Cost:** One more request to a store for each statement that uses a view.
- **Test:** `TestLateRouterUsesNoOutdatedView` in `internal/sql/sqlengine`.
