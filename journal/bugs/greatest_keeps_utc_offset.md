# The UTC offset of a string counts behind GREATEST (kept)

- **Found by:** A model that did not write the code, running `test/valuesweep` with seed 7.
- **Symptom:** `GREATEST(text, other) BETWEEN DATE ... AND TIMESTAMP ...` differs from MySQL 8.4.2 if the string has a UTC offset.
- **Cause:** MySQL ignores the offset in that comparison, but applies it in a `CAST` of the same expression. It does the same without `GREATEST`, which the sweep already excludes.
- **Decision:** hotsplit applies the offset in both.
- **Test:** The exclusion in `test/valuesweep/testdata/excluded.txt` runs the evidence on both servers.
