# CREATE TABLE ... SELECT beside an ALTER of its source

- **Found by:** A model that did not write the code, by running both at once. It saw error 1136 once; the wrong columns were found by reading.
- **Symptom:** If the source gained a column between the creation and the fill, the statement got 1136. If a column moved, **the values went to other columns**.
- **Cause:** The fill compiled the query again, and kept the first list of columns.
- **Fix:** Each attempt of the fill derives the columns again. If they differ, the statement starts again with a new table.
- **Tests:** `testCopyFollowsMovedColumn`.
