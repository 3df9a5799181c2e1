# Stored definitions with an emoji failed after an upgrade

- **Found by:** A model that did not write the code, upgrading a cluster of 088bac11.
- **Symptom:** A view with `N'😀'` got 1300 in `SELECT` and `SHOW CREATE VIEW`, and so did writes of a table whose generated column has `_utf8mb3'😀'`.
- **Cause:** [The refusal of such literals](literal_outside_its_character_set.md) also applied to the text in the catalog.
- **Fix:** The parser refuses them in statements, and gives them their earlier values in stored definitions.
- **Tests:** `TestStoredLiteralMayExceedItsCharacterSet` and `TestNationalString`.
