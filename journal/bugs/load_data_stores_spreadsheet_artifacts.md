# LOAD DATA stored the empty rows, wrapped headings and last LF of saved files

- **Found by:** A model that did not write the code, loading spreadsheet files into this version and the previous one.
- **Cause:** The fix of [skipped records](load_data_drops_records.md) took MySQL's rules, which read those parts as data. Variables were compiled as `latin1` before a byte order mark could override that.
- **Fix:** A record of only separators is skipped, as is one of quoted empty fields that supplies the key. An ignored line takes the rest of a well-formed quoted field with it. LF ends the last line of a CRLF file. Another unquoted LF is text, or an error where the field count cannot confirm that. Each ambiguous case gives a warning with its first line. `SET` is compiled again after a byte order mark.
- **Cost:** Unlike in MySQL, a record of only empty strings needs quotes.
- **Test:** `TestLoadSavedFiles` in `internal/sql/sqlengine`, and `FuzzSkipWrappedHeading`.
