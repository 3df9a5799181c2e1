# A bound number that is no time made NOT IN match no row

- **Found by:** The generated prepared statements in `test/parametersweep`.
- **Symptom:** `opens NOT IN (?, ?)` on a `TIME` column with 1714536000 returned no row, and MySQL returns all.
- **Cause:** The number's conversion gave `NULL`.
- **Fix:** In a list of constants it is now a value that equals no time. MySQL then also misses the valid times of that list, against its own `=`; those still match here.
- **What remains:** Seeds 7001 to 7006, of 2,500 statements each, had 13 other differences. In most, MySQL rounds, fails or gives `NULL` where the SQL does not ask for it; two are errors
  in a branch that MySQL does not evaluate. None was fixed.
- **Test:** `TestTimeColumnInListOfInvalidBoundNumbers`.
