# Temporary tables failed dumps, backups and global locks

- **Found by:** A model that did not write the code, by running dumps and backups beside sessions that create temporary tables.
- **Symptom:** 13 of 30 dumps failed beside 25 tables a second, and `backup DIRECTORY` beside 24 sessions. One such table also gave an imported snapshot 1412, and broke `FLUSH TABLES WITH READ LOCK`.
- **Cause:** Each needs a catalog that is unchanged for a moment, and compared the version or the tables of the whole catalog.
- **Fix:** They use the permanent part and its version. See [the permanent part](../session-tables.md#the-permanent-part-of-the-catalog).
- **Tests:** `testSnapshotIgnoresOtherTemporaryTables`, `testGlobalLockIgnoresTemporaryTables`, `TestTemporaryTableIsNoPrimaryOfPermanentWrite`.
