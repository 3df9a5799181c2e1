# An import into a restored cluster copied nothing

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** The saved state had table ids, which a restore assigns again.
- **Fix:** The state's key includes the cluster's id.
- **Cost:** A restored cluster cannot continue to follow.
- **Test:** `TestRestoredClusterCopiesAgain` in `test/migration`.
