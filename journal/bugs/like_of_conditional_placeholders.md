# `LIKE` with an `IF` or `CASE` of placeholders deleted rows that MySQL keeps

- **Found by:** The project's parameter sweep. The docs listed it as a difference.
- **Symptom:** `DELETE ... WHERE IF(c, ?, ?) LIKE 'abc'` with `'ABC'` removed the row.
- **Cause:** MySQL compares such an operand as a binary string, unless the other one is a column.
- **Fix:** The same rule. Of 1,384 generated forms one differs, with a `BLOB` beside `latin1`, which is a documented difference.
- **Cost:** The operand is case-sensitive, and `_` matches one byte of it.
- **Open:** `IF(c, ?, NULL)` and `COALESCE(?, NULL)` are compared with a literal as binary strings. MySQL uses the literal's collation.
- **Test:** `testdata/cases.txt` in `test/parametersweep`, whose exclusion for these forms is gone.
