# A restored temporary table failed the next restore

- **Found by:** A model that did not write the code, which restored random times of an archive that spans the upgrade from 088bac11.
- **Symptom:** A restore was killed, and its databases were dropped. The restore of another time then always failed with `was changed during the restore`.
- **Cause:** A backup below cluster version 5 has the temporary tables. Once created, they outlast `DROP DATABASE`, no session can name them, and the controller spares them until they are published.
- **Fix:** A restore skips them.
- **Tests:** `TestRestoreOmitsTheTemporaryTablesOfVersion4` in `internal/control/controller`, and `TestTemporaryTablesOfVersion4AreNotSelected` in `internal/tool/backup`.
