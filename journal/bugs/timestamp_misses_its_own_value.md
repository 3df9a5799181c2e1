# In a repeated hour, a TIMESTAMP did not equal the value read from it

- **Found by:** A model that did not write the code, testing the fix of `timestamp_offset_ignored_in_where` against MySQL 8.4. No release has the bug.
- **Symptom:** `WHERE id = 2 AND updated_at = '2024-10-27 02:30:00'` missed a row of the second pass in `Europe/Berlin`.
- **Cause:** Every ambiguous constant was given the first instant.
- **Fix:** Instants are compared if the constant names one: a UTC offset, `NOW()` or a `TIMESTAMP`. Otherwise local times are, except on the first
  column of a primary key, where MySQL seeks the first instant too.
- **Cost:** A comparison of local times reads no index range.
- **Test:** `repeated_hour.txt` in `internal/sql/sqlengine/testdata`.
