# LOAD DATA dropped the last byte of a binary value

- **Found by:** A model that did not write the code, loading a file in MySQL's export format here and on MySQL 8.4.
- **Symptom:** 41 of 10,000 `BINARY(16)` values in the last column had another last byte, without a warning.
- **Cause:** MySQL does not escape a CR, and the reader took every CRLF for a line end.
- **Fix:** At the first CRLF, the reader counts the line ends of the records so far and of the next 64 KiB. In an LF file, a binary field keeps its CR. Text loses it with a warning, because files with mixed line ends must still load.
- **Limit:** A file whose only records end with CR looks like a CRLF file. Another model showed that it lost the byte silently, as did the value `NULL` with a CR (`load_data_drops_carriage_return_without_warning`). A binary field now gets the warning whenever it loses a CR.
- **Test:** `TestLoadCarriageReturnBeforeLineFeed` in `sqlengine`.
