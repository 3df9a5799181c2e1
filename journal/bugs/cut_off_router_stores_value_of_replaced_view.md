# A cut-off router stored the value of a replaced view

- **Found by:** A model that did not write the code, with a script that cuts a router's links.
- **Symptom:** After `CREATE OR REPLACE VIEW settings AS SELECT 21`, an `INSERT ... SELECT` stored the old value.
- **Cause:** The confirmation assumed that a store had answered a read. A view without tables causes none.
- **Fix:** A statement [confirms the catalog](../view-confirmation.md) when it resolves its first view, before it runs.
- **Cost:** One more request to a store for each statement that uses a view.
- **Test:** `TestLateRouterUsesNoOutdatedView` in `internal/sql/sqlengine`.
