# BETWEEN rounds a DECIMAL beside a number and a bound string

- **Found by:** A model that did not write the code, comparing prepared statements with MySQL 8.4.
- **Symptom:** Without a template, `total BETWEEN 1 AND ?` with `'12345678901234567890.00'` matches 12345678901234567890.01. MySQL and the template do not.
- **Cause:** The engine treats the parameter as a string literal, and so compares doubles. MySQL reads it as a decimal.
- **Open:** No fix was tried.
- **Test:** `TestWideDecimalBetweenNumberAndBoundString` in `test/conformance`, as a known issue.
