# A more precise constant missed a TIME

- **Found by:** A model that did not write the code, comparing the statements of ORMs here and on MySQL 8.4.
- **Symptom:** A `TIME(2)` column with 10:00:00.12 did not equal `'10:00:00.1234'`, nor a `DATETIME(3)` a number with four fractional digits.
- **Cause:** MySQL rounds these constants to the column's digits. hotsplit compared them exactly.
- **Failed attempt:** Rounding them at the router was undone. Another model showed that MySQL stays exact in row comparisons, in `'10:00:00.4' IN (a, b)` and for computed constants, so a `DELETE` removed a row that MySQL keeps. For a `DATETIME` and a string, MySQL rounds only in an index lookup.
- **Test:** `TestConstantWithMoreDigitsThanItsColumn` in `test/conformance`, as a known issue.
