# A TIMESTAMP with a UTC offset was stored one hour early

- **Found by:** A model that did not write the code, comparing inserts in `Europe/Berlin` with MySQL 8.4 in the hour that the clock repeats.
- **Cause:** The string was converted to the session's local time and back, which gives the first of the two instants.
- **Fix:** A string with an offset is read in UTC for a `TIMESTAMP` column.
- **Test:** `TestEngine/TimestampWithOffset` in `internal/sql/sqlengine`.
