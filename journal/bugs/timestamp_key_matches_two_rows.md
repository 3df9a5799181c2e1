# In a repeated hour, an equality on a unique key matched two rows

- **Found by:** A model that did not write the code, testing the fix of `timestamp_misses_its_own_value` against MySQL 8.4.
- **Symptom:** With the key `(seller, at)`, `DELETE ... WHERE seller = 1 AND at = '2024-10-27 02:30:00'` removed the rows of both passes in `Europe/Berlin`.
- **Cause:** Only the first column of a primary key took the first instant of an ambiguous constant.
- **Fix:** So does a column of a primary or unique key if `=` or `IN` fixes it and the columns before it. A unique key does not count if the whole primary key is fixed.
- **Remaining:** MySQL's plans that read another index range can miss the second pass. hotsplit compares local times there, as MySQL's table scan does.
- **Test:** `repeated_hour.txt` in `internal/sql/sqlengine/testdata`.
