# Generated ids did not ascend during an upgrade

- **Found by:** The model that ordered them, as a limit of that change.
- **Cause:** A table from below cluster version 4 used blocks of values until that version, and then until its running schema change had ended.
- **Fix:** No node [runs below version 4](../old-cluster-versions.md#version-3). Until the counter has moved to its partition, a router reserves only one statement's values.
- **Cost:** Meanwhile each insert that generates a value needs the controller.
- **Test:** `ValuesAscendBeforeTheCounterMoves` in `internal/sql/sqlengine`.
