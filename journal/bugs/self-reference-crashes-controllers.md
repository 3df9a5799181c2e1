# A change of type with a foreign key to its own table crashed every controller

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Each leader panicked, also after a restart.
- **Cause:** The search for orphans encoded a string as a key of the parent column's old type, and jobs recovered from no panic.
- **Fix:** Columns with different kinds of values match no row. A panic reverts its statement. See [schema jobs](../schema-jobs.md).
- **Test:** `testdata/alter_rules.txt` in `sqlengine`, and `TestPanicRevertsItsAlter` in `controller`.
