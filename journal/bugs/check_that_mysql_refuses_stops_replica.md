# Definitions that MySQL refuses stop a replica

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster. The case of views is known as `replica_stops_at_check_option`.
- **Symptom:** The replica stopped at a `CHECK` that is a `CASE` or a function without a truth value, at `c >= 0` on a column with `AUTO_INCREMENT` or a referential action, at a stored column over a cascading key or before an expression default, at a column that references itself, at InnoDB's reserved names, at names above U+FFFF, at a database `sys`, and at `WITH CHECK OPTION` on a grouped view.
- **Cause:** The validation lacked these rules of MySQL.
- **Fix:** They are refused with MySQL's codes, and such a name with 1300. A stored table with one can still be altered. Dumps and the feed give a stored `CHECK` or view an equivalent form. The feed omits a `CHECK OPTION` that MySQL might refuse because of a subquery or an inner view.
- **Failed attempts:** None.
- **Cost:** Those statements now fail, and so does a dump of a stored table with one of the other cases.
- **Tests:** `TestClusterRefusesDefinitionsThatMySQLRefuses`, `TestDefinitionsOfEarlierReleasesCanBeAlteredAndDumped`.
