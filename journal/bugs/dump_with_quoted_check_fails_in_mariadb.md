# MariaDB cannot load a CHECK with an apostrophe

- **Found by:** A model that did not write the code, by loading dumps into MariaDB 10.11.
- **Symptom:** `CHECK (category IN ('men''s'))` got 1064, and a backslash changed the constraint's meaning.
- **Cause:** MariaDB stores a string after an introducer without its escapes.
- **Fix:** A string with an escape has no introducer in `SHOW CREATE TABLE`.
- **Failed attempts:** None.
- **Cost:** That text differs from MySQL's.
- **Tests:** `TestEscapedStringOfARuleHasNoIntroducer`.
