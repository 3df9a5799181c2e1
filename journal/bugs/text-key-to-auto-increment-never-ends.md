# Changing a text key to AUTO_INCREMENT never ended

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Every insert got 1412.
- **Cause:** The search for the highest value did not compile for the column's old type, and the job repeated every error.
- **Fix:** A column that changes its type has no values to search. Only transient errors are repeated. See [schema jobs](../schema-jobs.md).
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
