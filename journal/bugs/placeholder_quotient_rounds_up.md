# A quotient of placeholders rounded up, lost digits or overflowed

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `SET n = ? / ?` with `'5'` and `'2'` stored 3, not 2. `3000000000 * (? / ?)` with 1 and 3 from mysql2 was 999999999. `unsigned * (? / ?)` with -6 and 2 got 1690.
- **Cause:** [An unreleased fix](placeholder_quotient_rounds_bigint.md) made the quotient a decimal of 9 fractional digits, or a `DIV`, and described its placeholders as integers.
- **Fix:** That is undone where MySQL would truncate a remainder, and for the description. `DIV` now needs non-negative operands.
- **Cost:** `placeholder_quotient_rounds_bigint` was open again for a remainder and for JavaScript numbers. It needs a value above 2^53, whereas this bug changed ordinary values.
- **Tests:** `TestQuotientOfPlaceholdersInIntegerColumn` in `test/conformance`, and `TestQuotientOfJavaScriptNumbers` in `test/clients`.
