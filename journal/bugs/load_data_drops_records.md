# LOAD DATA skipped or split records

- **Found by:** A model that did not write the code, loading unusual files into MySQL 8.4 and hotsplit. A quoted title swallowed four of five records.
- **Cause:** `IGNORE n LINES` counted parsed records, any record without text counted as a blank line, and LF always ended a line.
- **Fix:** `IGNORE` skips physical lines. A record of quoted empty fields is loaded, unless it is an [empty spreadsheet row](load_data_stores_spreadsheet_artifacts.md). LF stands for a declared CRLF only if the first 64 KiB have no CRLF, and a later CRLF is then an error.
- **Test:** `load_data.sql` in `test/conformance/testdata`, and `TestEngine/LoadReportsEmptyRows`.
