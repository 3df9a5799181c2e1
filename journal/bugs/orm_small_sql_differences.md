# DATE_FORMAT of a CASE

- **Found by:** A model that did not write the code, running Django's queries here and on MySQL 8.4.
- **Symptom:** `DATE_FORMAT(CASE WHEN c THEN '23:59:59' ELSE time_column END, '%H:%i')` was NULL or 1292.
- **Cause:** The check for incomplete dates, and `UNIX_TIMESTAMP`, read the text of the conditional, not the selected `TIME`. `NULLIF` had the opposite mistake.
- **Fix:** All read `getDateSource`.
- **Test:** `time_branches.sql` in `test/conformance/testdata`.
