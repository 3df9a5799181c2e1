# `JSON_REMOVE` took quadratic time

- **Found by:** A model that did not write the code, by running functions with inputs near their limits.
- **Symptom:** A query of 70 bytes survived `MAX_STATEMENT_TIME`, `KILL` and SIGTERM.
- **Cause:** `Remove` searched the whole path again for each trailing `[0]` of a scalar.
- **Fix:** It walks the path once.
- **Cost:** None.
- **Test:** `TestLongChainsTakeLinearTime`.
