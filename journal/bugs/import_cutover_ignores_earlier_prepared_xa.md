# The cutover ignored an XA transaction that was prepared before the copy

- **Found by:** A model that did not write the code, by reading the importer and running it against MySQL 8.4 and MariaDB. No release had the bug.
- **Cause:** Only the binlog since the copy was consulted.
- **Fix:** It waits while `information_schema.innodb_trx` has a transaction with changes. `XA RECOVER` would need a further privilege.
- **Cost:** An open transaction with changes in any database delays the cutover.
- **Test:** `TestBinlogEvents/*/prepared` in `test/migration`.
