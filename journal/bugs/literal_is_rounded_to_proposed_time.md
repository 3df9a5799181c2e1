# A string was rounded in a comparison with VALUES() of a TIME column

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4 and 55885d9.
- **Symptom:** In an upsert of 10:00:00, `VALUES(opens) = '10:00:00.4'` was 1. MySQL and 55885d9 give 0.
- **Cause:** The unreleased rounding of string literals to a `TIME` column took `VALUES()` for a column.
- **Fix:** It skips the proposed row.
- **Test:** `TestStringLiteralIsNotRoundedToProposedTime` in `test/conformance`.
