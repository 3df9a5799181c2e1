# An added rule was evaluated with its column's previous type

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Equal rows had different generated values, and a violated `CHECK` was accepted.
- **Cause:** The transitional definition has the old types.
- **Fix:** It also has the types of its pending rules, for the controller and for writers. See [schema jobs](../schema-jobs.md).
- **Cost:** Such a statement needs cluster version 5.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`, and `TestRandomAlters`.
