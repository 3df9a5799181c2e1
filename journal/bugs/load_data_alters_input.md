# LOAD DATA dropped a binary CR and records of empty values with only a warning

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** A binary last field lost its final CR if most lines ended with CRLF, as in an export of one row. A row of empty strings in MySQL's export format was skipped.
- **Cause:** Both inputs have two readings, and the loader chose the one of a spreadsheet.
- **Fix:** A CR after a binary field is data or an error that names both readings. A record without text is skipped only if it lacks a value that the table requires. It is loaded in the forms in which MySQL exports it, and else refused.
- **Kept:** [An empty number or date is NULL](empty_field_loaded_as_null.md), which is what the same row has in a file with `\N`.
- **Cost:** A CRLF file whose last column is binary needs `LINES TERMINATED BY '\r\n'`. A spreadsheet's empty rows must be deleted if every loaded column can be empty.
- **Tests:** `TestLoadSavedFiles` and `TestLoadCarriageReturnBeforeLineFeed` in `sqlengine`.
