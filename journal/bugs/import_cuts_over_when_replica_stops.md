# The cutover completed when a read-only replica's applier failed

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** Only a running applier counted as an obstacle.
- **Fix:** A running receiver, an applier's error and an unapplied relay log are obstacles too.
- **Test:** `TestCutoverWaitsForStoppedReplica` in `test/migration`.
