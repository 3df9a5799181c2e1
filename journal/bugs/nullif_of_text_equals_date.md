# NULLIF of a string compares with a date unlike in MySQL (kept)

- **Found by:** A model that did not write the code, running `test/valuesweep` with seed 7.
- **Symptom:** `NULLIF(text, other) = date_column` is true here and false in MySQL 8.4.2.
- **Cause:** A fault of MySQL, which reads no date from that `NULLIF`. With `'2024-03-05'` in both columns, `NULLIF(text, '')` is below the date column, yet equals the same date as a literal. `IF(text = '', NULL, text)`, the equivalent `CASE` and the plain column all equal the date column.
- **Decision:** hotsplit keeps MySQL's result for those equivalents.
- **Test:** The exclusion in `test/valuesweep/testdata/excluded.txt` runs the evidence on both servers.
