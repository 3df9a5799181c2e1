# Widening a BIT column left a generated column stale

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Old and new rows with equal bits had different values. So they did after a generated `CHAR` became a `VARCHAR`.
- **Cause:** A change of type was assumed to change no result, but a `BIT` value has as many bytes as its type.
- **Fix:** The generated column is replaced and filled again, with its indexes, and a `CHECK` is validated again. See [schema jobs](../schema-jobs.md).
- **Cost:** In a table with rows, it gets 1235 if the generated column is in the primary key, a `CHECK` or a foreign key of that table.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`, and `TestRandomAlters`.
