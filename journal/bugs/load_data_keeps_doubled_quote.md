# LOAD DATA kept a doubled quote in an unquoted field

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** With `ENCLOSED BY '"' ESCAPED BY '"'`, the field `5"" disk` kept both quotes. MySQL loads `5" disk`.
- **Cause:** An escape character equal to the enclosure was ignored. In MySQL it still escapes itself.
- **Fix:** The doubled character is the one escape sequence of such a format.
- **Not copied:** With that format MySQL loads `"b"` with its quotes if no line end follows it, and `IGNORE 1 LINES` also drops the first record
  if the header ends with a quote. It does neither with the default escape character.
- **Cost:** None known.
- **Tests:** `load_data.sql` in `test/conformance/testdata`, and `TestReadRecord`.
