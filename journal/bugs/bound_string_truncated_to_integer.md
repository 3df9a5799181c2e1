# A bound string was truncated where MySQL rounds it

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `due + INTERVAL ? DAY` with `'19.99'` added 19 days, and with `'1e1'` one. MySQL adds 20 and 10. Likewise `LEFT`, `REPEAT`, bit operators and `CAST(? AS SIGNED)`.
- **Cause:** The parameter was read as a string literal, which ends at its first non-digit. MySQL gives it an integer type and converts a numeric string to a decimal.
- **Fix:** An integer argument, a cast to an integer and a bit operator with one typed operand pass an integer type to a placeholder, also through `-?` or `? + ?`.
- **Failed attempts:** Passing an unsigned type into operations, with which a negative `(? - ?) | 0` would overflow.
  Rounding in every conversion to 64 bits: `~?` then gave the result of neither the literal nor MySQL's parameter, and failed `test/valuesweep`.
- **Not copied:** MySQL saturates `CAST(? AS UNSIGNED)` and `? | 0` at 2^63-1, and applies `~?`, `? | ?`, `? << 1` and `BIT_COUNT(?)` to the bytes of a string. There a parameter acts as its literal.
- **Cost:** None known.
- **Test:** `TestBoundStringIsRoundedToInteger` in `test/conformance`.
