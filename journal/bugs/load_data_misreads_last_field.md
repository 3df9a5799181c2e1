# LOAD DATA misread two kinds of last field

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `SET b = IF(@v = '', NULL, UNHEX(@v))` got 1411 for a CRLF in a file of LF line ends. A file that ended directly after a separator loaded the empty member of an `ENUM`, where MySQL loads NULL.
- **Cause:** [An unreleased fix](load_data_alters_field_silently.md) took any read outside `UNHEX` as proof of binary data, and kept the CR. It also read every empty field as that member, but MySQL treats that one as missing.
- **Fix:** A variable that any assignment decodes is text. A nullable `ENUM` gets NULL for that field, as in 55885d9. A string column still gets an empty string.
- **Tests:** `TestLoadCarriageReturnBeforeLineFeed` and `TestLoadWarnsOfAlteredField` in `sqlengine`.
