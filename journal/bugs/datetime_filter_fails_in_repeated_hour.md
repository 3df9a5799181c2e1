# A filter on a DATETIME gave 1105 in a repeated hour

- **Found by:** A model that did not write the code, comparing filters in `Europe/Berlin` with MySQL 8.4.
- **Symptom:** `WHERE expires_at > NOW()` got 1105, "malformed code", during both passes. So did a constant with a UTC offset in that hour. 55885d9 fails in the second pass only.
- **Cause:** Such a value carries a mark of its pass in its text field. The encoding of a constant for the stores took any text for that of a large decimal.
- **Fix:** Only a decimal is encoded by its text. A datetime loses the mark, and compares as a local time.
- **Test:** `repeated_hour.txt` in `sqlengine`.
