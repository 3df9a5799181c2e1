# DATE_FORMAT of a CASE, and DROP DEFAULT

- **Found by:** A model that did not write the code, running Django's queries and migrations here and on MySQL 8.4.
- **Symptom:** `DATE_FORMAT(CASE WHEN c THEN '23:59:59' ELSE time_column END, '%H:%i')` was NULL or 1292. After `DROP DEFAULT` on a nullable column, an `INSERT` without it succeeded.
- **Cause:** The check for incomplete dates, and `UNIX_TIMESTAMP`, read the text of the conditional, not the selected `TIME`. `NULLIF` had the opposite mistake. The catalog could not tell no default from `DEFAULT NULL`.
- **Fix:** All read `getDateSource`. From cluster version 3, `DROP DEFAULT` sets `has_no_default`.
- **Cost:** One catalog field. As for a `NOT NULL` column, `INSERT IGNORE` without the value also gets 1364.
- **Tests:** `time_branches.sql` and `column_defaults.sql` in `test/conformance/testdata`.
