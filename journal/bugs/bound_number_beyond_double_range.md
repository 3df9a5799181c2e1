# A bound '1e400' was read as 1

- **Found by:** A model that did not write the code, running `test/valuesweep` with a new seed.
- **Symptom:** `WHERE quantity + 1 > ?` with `'1e400'` returned rows. MySQL reads the largest double.
- **Cause:** A number beyond the range of a double counted as text, of which an integer placeholder takes the leading digits.
- **Fix:** It is the largest double.
- **Test:** `cases.txt` in `test/parametersweep/testdata`.
