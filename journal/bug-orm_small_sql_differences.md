# DATE_FORMAT of a CASE, and DROP DEFAULT

- **Found by:** A model that did not write the code, running Django's queries and migrations here and on MySQL 8.4.
- **Symptom:** `DATE_FORMAT(CASE WHEN c THEN '23:59:59' ELSE time_column END, '%H:%i')` was NULL or 1292. After `DROP DEFAULT` on a nullable column, an `INSERT` without it succeeded.
- **Cause:** The check for incomplete dates, and `UNIX_TIMESTAMP`, read the text of the conditional, not the selected `TIME`. `NULLIF` had the opposite mistake. The catalog could not tell no default from `DEFAULT NULL`.
- **Fix:** All read `getDateSource`. `DROP DEFAULT` stays open as `dropped_default_stores_null`.
- **Failed attempt:** A catalog field that made such an `INSERT` get 1364 was undone. Another model showed that it also refused `LOAD DATA LOCAL` and `INSERT IGNORE`, which store NULL in MySQL and in earlier releases.
- **Tests:** `time_branches.sql` in `test/conformance/testdata`, and `TestInsertAfterDropDefault` as a known issue.
