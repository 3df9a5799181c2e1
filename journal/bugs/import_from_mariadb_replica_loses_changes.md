# A cutover from a MariaDB replica lacked all changes since the copy

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** `log_slave_updates` was required only if `SHOW REPLICA STATUS` had rows, and its access-denied error was ignored.
- **Fix:** A replica is recognized by its threads and `gtid_slave_pos`. The settings are checked again when following starts and at the cutover.
- **Cost:** A former MariaDB replica without `log_slave_updates` must clear `gtid_slave_pos` before the copy.
- **Test:** `TestIncompleteBinlogsAreRefused` in `test/migration`.
