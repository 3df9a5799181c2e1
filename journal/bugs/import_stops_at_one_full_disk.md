# One full disk stopped the import, with the advice to skip a transaction

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** Error 1021 counted as permanent.
- **Fix:** The copy and the follower retry it.
- **Test:** `TestFullDiskIsTransient` in `follow`.
