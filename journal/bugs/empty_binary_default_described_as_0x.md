# An empty binary default was described as 0x

- **Found by:** A model that did not write the code, running Rails migrations here and on MySQL 8.4.
- **Symptom:** After `change_column_null` on a `VARBINARY DEFAULT ''`, new rows stored the text `0x`.
- **Cause:** `SHOW COLUMNS` and `information_schema` put `0x` before the digits of any binary default.
- **Fix:** An empty default is an empty string. MySQL also cuts a binary default at its first zero byte; that loses bytes, so it is not copied.
- **Test:** `column_defaults.sql` in `test/conformance/testdata`.
