# `mysqldump --all-databases` wrote no database

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** The program of MySQL 8.4 exited with 0, and its dump had only a feed position.
- **Cause:** It holds back all other databases until `SHOW DATABASES` has listed `mysql`.
- **Fix:** Its [sessions](../dump-sessions.md) see an empty database `mysql`, whatever their privileges. The statements that it writes for that database load without an effect.
- **Test:** `TestDumpOfAllDatabasesCanBeLoaded` in `test/changefeed`.
