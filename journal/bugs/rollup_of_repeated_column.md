# `ROLLUP` confused two equal keys

- **Found by:** A model that did not write the code, by comparing reports with MySQL 8.4.
- **Symptom:** With a column and its alias as two keys, the subtotals kept the alias's value.
- **Cause:** A select item used the first equal key.
- **Fix:** It uses the first equal key with its own name, if any. Matching by the identity of the item was the first idea, but MySQL gives the first key to a column that is selected twice.
- **Cost:** None.
- **Test:** `test/conformance/testdata/rollup_repeated_keys.sql`.
