# A more precise constant missed a TIME

- **Found by:** A model that did not write the code, comparing the statements of ORMs here and on MySQL 8.4.
- **Symptom:** A `TIME(2)` column with 10:00:00.12 did not equal `'10:00:00.1234'`, nor a `DATETIME(3)` a number with four fractional digits.
- **Cause:** MySQL rounds these constants to the column's digits. hotsplit compared them exactly.
- **Fix:** The router rounds them. Stores are unchanged, so that they apply old log entries as before.
- **Not copied:** MySQL rounds a string for a `DATETIME` only in an index lookup, where a row is then both equal to and less than it. It rounds `CAST(... AS TIME(6))` but not the equal `TIME` literal. Both stay exact.
- **Cost:** A comparison of a `TIME` column of under six digits with a string literal does not run from a template.
- **Test:** `fractional_comparands.sql` in `test/conformance/testdata`.
