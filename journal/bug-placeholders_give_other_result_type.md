# A function of placeholders has another type than in MySQL (open)

- **Found by:** A model that did not write the code, running `test/valuesweep` with seed 7.
- **Symptom:** `GREATEST(?, ?, 2.50)` with 7 and `'10'` is the decimal 10, and the string `'7'` in MySQL 8.4. `DATE_ADD(?, INTERVAL ? MINUTE)` lacks MySQL's `.000000`.
- **Cause:** hotsplit converts each bound string to the type of its siblings. MySQL appears to use the bound types of all placeholders once one is an integer, and so compares strings. For `DATE_ADD` it derives `DATETIME(6)`, where hotsplit follows the literal.
- **Not attempted:** Both rules also decide common statements, and MySQL's conditions for them were not measured.
- **Test:** `TestResultTypeOfFunctionOfPlaceholders` in `test/conformance`, as a known issue.
