# In a repeated hour, a key with a subquery deleted two rows

- **Found by:** A model that did not write the code, comparing statements in `Europe/Berlin` with MySQL 8.4.
- **Symptom:** With the key `(seller, at)`, `DELETE ... WHERE seller = (SELECT ...) AND at = '2024-10-27 02:00:00'` removed the rows of both passes. `IN (SELECT ...)` and a join did too.
- **Cause:** The fix of `join_with_time_bound_drops_second_pass` required constants for every column of the key.
- **Fix:** Only the `TIMESTAMP` needs a constant. Any equality with another row fixes a column before it.
- **Remaining:** A column that only `EXISTS` or a later clause fixes does not count, so both rows with that local time match. MySQL gives the same with a table scan, and one row with an index lookup.
- **Test:** `repeated_hour.txt` in `sqlengine`.
