# BETWEEN skipped an invalid JSON bound

- **Found by:** A model that did not write the code, running `test/valuesweep` with seed 7.
- **Symptom:** `DELETE ... WHERE state NOT BETWEEN 5 AND JSON_OBJECT('a', 1)` deleted a row. MySQL 8.4 gives 3156.
- **Cause:** The upper bound was not converted if the lower one decided the result.
- **Fix:** A constant JSON operand is converted during compilation, as a literal is. So the write fails even if no row reaches the condition.
- **Test:** `TestBetweenRefusesNonNumericJSONBound` in `test/conformance`.
