# A bound string overflowed a wide decimal

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SELECT CAST(1e36 AS DECIMAL(65)) + ?` with `'3'` got 1690.
- **Cause:** The zeros that pad a result to a bound string's scale of 30 counted against the limit of 65 digits.
- **Fix:** At that scale only the value's own digits count. As in MySQL, the padding ends at nine groups of nine digits.
- **Rejected:** Leaving the string its own scale. MySQL displays the 30 digits, so every such result would have differed.
- **Cost:** None known.
- **Test:** `TestBoundStringBesideWideDecimal` in `test/conformance`.
