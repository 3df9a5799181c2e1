# A `SET_VAR` hint was ignored, and a cascade deleted rows

- **Found by:** A model that did not write the code, by reading the list of refused hints beside MySQL's manual.
- **Symptom:** `DELETE /*+ SET_VAR(foreign_key_checks = OFF) */` deleted the children that MySQL keeps.
- **Cause:** The parser refused a list of names, which lacked this one and any name in backticks.
- **Fix:** It accepts a list of harmless names, and refuses all others with 1235.
- **Cost:** None.
- **Test:** `TestHintThatChangesAResultIsRefused`.
