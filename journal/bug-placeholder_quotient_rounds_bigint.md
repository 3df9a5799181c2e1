# A quotient of placeholders rounded a BIGINT

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SET big = big + ? / ?` with strings stored a rounded value above 2^53. `CAST(IF(c, ?, ?) AS UNSIGNED)` with `'2.5'` gave 2, not 3.
- **Cause:** A division did not inherit the type of its siblings. The cast wrapped its operand before it passed its type in.
- **Fix:** Both pass the type. MySQL truncates the quotient of two strings that become integers, so `7 + '2' / '3'` bound is 7. A query does the same with a warning, which fails a write.
- **Not copied:** MySQL also truncates the quotient of two bound integers, unless the sibling is unsigned. It keeps its fraction here, as with literals.
- **Failed attempt:** An exact quotient of strings is neither MySQL's result nor that of the literals, and [failed `test/valuesweep`](bug-nested_placeholder_rounds_bigint.md).
- **Cost:** A write with such a truncated quotient gets 1292.
- **Tests:** `TestQuotientOfPlaceholdersBesideBigint`, `TestTruncatedQuotientOfBoundStringsIsNotStored` and `TestBoundStringIsRoundedToInteger`.
