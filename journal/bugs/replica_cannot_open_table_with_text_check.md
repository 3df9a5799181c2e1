# A replica cannot open a table whose rule compares a function's text

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** With `CHECK (DAYNAME(d) <> 'Sunday')`, each query of the table on the replica got 1267.
- **Cause:** In a rule, MySQL gives a function's text the table's collation, and a literal the `default_collation_for_utf8mb4` of the session that opens the table.
- **Fix:** In the feed and in `SHOW CREATE TABLE`, a literal that is compared with such text has the `COLLATE` that the cluster uses for it.
- **Failed attempts:** The connection's collation has no effect, as a test on MySQL showed. Either value of `default_collation_for_utf8mb4` fails for the tables of the other collation.
- **Cost:** `SHOW CREATE TABLE` differs from MySQL's for those rules.
- **Tests:** `TestReplicaAppliesStatementsAlike`.
