# A decimal equalled a different constant time

- **Found by:** A model that did not write the code, running `test/valuesweep` with seeds 7 and 101.
- **Symptom:** `n / 4294967296 * 30000 = TIME '00:00:00'` was true for 7, and false in MySQL 8.4.
- **Cause:** The operands were compared as doubles, and without the hidden digits of the quotient. MySQL compares a row's decimal with a constant date or time as decimals, as it does with a constant string.
- **Fix:** Both are converted to decimals.
- **Test:** `TestDecimalIsComparedExactlyWithTemporalConstant` in `test/conformance`.
