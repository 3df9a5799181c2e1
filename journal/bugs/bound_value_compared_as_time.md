# Some bound values are compared as times where MySQL does otherwise (partly fixed)

- **Found by:** A model that did not write the code, comparing prepared statements with MySQL 8.4 after the [fix for computed times](derived_time_compared_as_string.md).
- **Symptom:** These had matched MySQL, and that fix made them compare times: `(?, 1) IN ((label, 1), (TIME(d), 1))`, `? < ANY (correlated subquery)`, `COALESCE(?, NULL)`, `TIME(d) BETWEEN ? AND TIME(?)`, a string such as `'2024-01-01T10:00:00Z'`, a `DATETIME` in `? IS NULL OR TIME(d) >= ?`, and a placeholder that `HAVING` reads through an alias.
- **Cause:** MySQL does not give these placeholders the type `TIME`, or does not read such a string as its time of day. hotsplit decides by the sibling alone.
- **Fix:** In a list of rows, a bound string stays one unless the first candidate with a type of its own is a `TIME`. Before a correlated `ANY` or `ALL`, a bound string stays one, and a literal is read as a time for a `TIME` column; the literal had always been compared as a string.
- **Failed attempts:** Converting only if all rows have times, or only for the very first row, changed statements that had matched MySQL. Applying the final rule to a bound `DATETIME` too turned answers into 1525. So did keeping a string beside a literal NULL, in 9 statements on a stored column.
- **Result:** Together with the [fix for a bound `DATETIME`](bound_datetime_misses_time_column.md), the fix for rows made 249 more of 38,640 generated statements match MySQL. 12 stopped matching: `(?, 1) IN ((x, 1), (opens, 1))` with a `DATETIME`, where `x` is text or NULL, now finds the row with that time.
- **Open:** `COALESCE(?, NULL)`, and the last four forms, for which no fix was tried.
- **Tests:** `TestBoundStringTakesTypeOfFirstRow` and `TestStringBeforeCorrelatedAnyOfTimes` in `test/conformance`, and `TestBoundStringIsComparedAsTimeUnlikeMySQL` as a known issue.
