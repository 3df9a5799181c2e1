# After SET NAMES binary, a national string was decoded as latin1

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `N'é'` became two characters in a `latin1` column.
- **Cause:** The lexer dropped the prefix, so [an unreleased fix](binary_dump_alters_latin1.md) treated the literal as binary.
- **Fix:** The syntax tree and the statement's shape keep the prefix, and such a session reads the literal as UTF-8.
- **Test:** `binary_names.sql` in `test/conformance/testdata`.
