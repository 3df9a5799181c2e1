# A column refused values after its ALTER TABLE had ended

- **Found by:** A model that did not write the code, by changing the table, killing the router or taking a backup during `MODIFY ... NOT NULL`. The column showed as nullable and refused NULL.
- **Cause:** Only the router removed the restriction, and only from the version that it knew. A restore copied it.
- **Fix:** The controller's job sets and removes it; see [the atomic statement](failed_alter_is_partly_applied.md). The upgrade to cluster version 3, a restore and any `ALTER TABLE` clear those that earlier releases left.
- **Test:** `TestAlterThatFindsNullLeavesNoGuard`, `TestUpgradeClearsColumnGuards` and `TestBackupDuringAlterRestoresThePreviousDefinition` in `controller`.
