# The import stopped after a failover between XA PREPARE and XA COMMIT

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** The position of the prepare had no GTIDs.
- **Fix:** The reader tracks them.
- **Failed attempt:** GTIDs alone: MySQL sends a heartbeat for the transactions that it skips, which was taken for the end of the binlog.
- **Test:** `TestFailoverWithPreparedXA` in `test/migration`.
