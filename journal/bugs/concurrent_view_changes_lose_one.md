# Renaming a view undid a concurrent replacement

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** `RENAME TABLE` and `CREATE OR REPLACE VIEW` both succeeded, and neither name had the new definition. `ALTER VIEW` could restore a replaced definer in the same way.
- **Cause:** Both send a modified copy of the definition that the router has read.
- **Fix:** The request names that definition. The controller refuses it if the view differs, and the router starts again.
  At first routers named it only from cluster version 5, so the bug stayed during an upgrade. The field is in no log entry, and controllers are upgraded first, so routers now always send it.
  For the rename of a router of 088bac11, the controller derives it from the created view; that router's client gets 1412.
- **Cost:** A new field. A controller of 088bac11 ignores it, and an `ALTER VIEW` through a router of that release keeps its bug.
- **Test:** `TestViewChangeFromOutdatedDefinitionLosesNothing` in `internal/sql/sqlengine`, and `TestRenameByOldRouterLosesNoReplacement` in `internal/control/controller`.
