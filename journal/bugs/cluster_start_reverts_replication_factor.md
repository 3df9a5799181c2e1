# `cluster start` reverted the replication factor

- **Found by:** A model that did not write the code, by reading the launcher and restarting a local cluster after `settings`.
- **Symptom:** After `settings --replication-factor 3`, a plain `cluster start` set the factor back to 1, and the cluster deleted two of three copies. It also switched `--auto-split` back on.
- **Cause:** `updateSettings` wrote both options although no flag gave them: one came from `layout.json`, and the other could not tell "absent" from "true".
- **Fix:** A restart writes only the settings whose flags it got.
- **Cost:** None.
- **Test:** `TestRestartChangesOnlyTheGivenSettings`.
