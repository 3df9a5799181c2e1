# A backup of version 5 stopped the old stores of a cluster of version 4

- **Found by:** A model that did not write the code, which restored the backups of each release into the other, and into a half-upgraded cluster.
- **Symptom:** A table had a prefix index. On 088bac11, its creation never ended, and `DROP DATABASE` hung too. In the half-upgraded cluster, `restore` exited with 0 and the old store stopped.
- **Cause:** The restore created the backup's definitions without comparing the cluster versions, and an old store knows no field of version 5.
- **Fix:** It refuses a backup of a later version than the cluster's, before it changes anything.
- **Cost:** Also a backup that uses nothing new is refused.
- **What remains:** The `restore` of 088bac11 refuses such a directory, but not such an archive. Give it an `--as-of` from before the upgrade.
- **Test:** `TestRestoreRefusesABackupOfALaterClusterVersion` in `internal/control/controller`.
