# A restore demanded `--cluster-id` while the new cluster started its first backup

- **Found by:** CI, in which `TestRestoreAnyTimeAfterTheLossOfTheCluster` failed now and then. A model that did not write the code traced it.
- **Symptom:** `restore` into a new cluster that shares the archive failed with "pass --cluster-id".
- **Cause:** A directory archive creates `backups/N/` before it links `plan`. `ReadState` called that damage, so the new cluster did not count as empty.
- **Fix:** A backup with neither a plan nor a completion is being started or deleted. Only a completion without a plan is damage. A listing confirms each absence.
- **Cost:** One more listing for each incomplete backup that is read.
- **Test:** `TestBackupThatIsBeingStartedIsNotDamaged` in `internal/tool/backup`.
