# After SET NAMES binary, a national string with invalid bytes was NULL

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4 and 55885d9.
- **Symptom:** With the byte FF in `N'...'`, `HEX` returned NULL, and an `UPDATE` of a `VARBINARY` column got 1300. Both others keep the byte.
- **Cause:** [An unreleased fix](national_literal_is_decoded_as_latin1.md) cast the literal to `utf8mb4`, which validates it.
- **Fix:** The literal only gets that collation, as in a `utf8mb4` session.
- **Test:** `TestNationalString` in `sqlengine`.
