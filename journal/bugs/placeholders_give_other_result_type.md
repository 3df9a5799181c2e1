# A function of placeholders has another type than in MySQL (open)

- **Found by:** A model that did not write the code, running `test/valuesweep` with seed 7.
- **Symptom:** `GREATEST(?, ?, 2.50)` with 7 and `'10'` is the decimal 10, and the string `'7'` in MySQL 8.4. `DATE_ADD(?, INTERVAL ? MINUTE)` lacks MySQL's `.000000`.
- **Cause:** hotsplit converts each bound string to the type of its siblings. MySQL makes strings of the first two arguments if both are placeholders; `GREATEST(?, 2, ?)` and `GREATEST(2, ?, ?)` compare numbers. For `DATE_ADD` it derives `DATETIME(6)`, where hotsplit follows the literal.
- **MySQL contradicts itself:** One prepared `GREATEST(?, ?, 2)` with `'7'` and `'10'` gives 7 at first, and 10 after an execution with integers. hotsplit always gives 10, and was left so.
- **Failed attempt:** Six digits for `DATE_ADD(?, ...)` made 336 of 756 generated statements match, and 14 stop matching: MySQL has no digits for a date plus `INTERVAL ? HOUR` with a double. It also made `UNIX_TIMESTAMP` of the sum a decimal, which a program that follows the docs of 55885d9 does not expect. The instants are the same either way, so it was undone.
- **Tests:** `TestMySQLTypesPlaceholdersByEarlierExecution` in `test/conformance`, and `TestResultTypeOfFunctionOfPlaceholders` as a known issue.
