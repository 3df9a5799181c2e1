# BETWEEN rounded a DECIMAL beside a number and a bound string

- **Found by:** A model that did not write the code, comparing prepared statements with MySQL 8.4.
- **Symptom:** Without a template, `total BETWEEN 1 AND ?` with `'12345678901234567890.00'` matched 12345678901234567890.01. MySQL and the template did not.
- **Cause:** The engine treated the parameter as a string literal, and so compared doubles. MySQL reads it as a decimal.
- **Fix:** So does the engine, for a `DECIMAL` column whose other bound is an exact number.
- **Failed attempt:** For a string literal, making the template compare doubles too. [It was reverted](between_depends_on_plan_cache.md), and the engine now compares a numeric literal exactly. This conversion remains for a bound string that is not wholly a number, or whose other bound is not constant.
- **Result:** Before that reversal, of 896 prepared statements, 157 differed from MySQL before and 41 after, none of them newly.
- **Not copied:** In those 41, the parameter is a double, no number, or has over 30 fractional digits. It acts as its literal, as the manual says.
- **Test:** `TestWideDecimalBetweenNumberAndBoundString` in `test/conformance`.
