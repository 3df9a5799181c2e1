# A literal could hold characters that its character set lacks

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** `N'😀'` was one character, and `_utf8mb3'😀'` was stored as `?`. MySQL counts 4 invalid bytes, and refuses to store them as text.
- **Cause:** A national string had the session's character set, and an introducer was compiled as a conversion.
- **Fix:** Both get 1300.
- **Cost:** An emoji needs a literal without `N`, as in MySQL.
- **Test:** `TestNationalString` in `sqlengine`.
