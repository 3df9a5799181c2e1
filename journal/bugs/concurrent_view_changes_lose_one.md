# Renaming a view undid a concurrent replacement

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** `RENAME TABLE` and `CREATE OR REPLACE VIEW` both succeeded, and neither name had the new definition. `ALTER VIEW` could restore a replaced definer in the same way.
- **Cause:** Both send a modified copy of the definition that the router has read.
- **Fix:** The request names that definition. The controller refuses it if the view differs, and the router starts again.
- **Cost:** A new field, which routers send from cluster version 5.
- **Test:** `TestViewChangeFromOutdatedDefinitionLosesNothing` in `internal/sql/sqlengine`.
