# A foreign key to its own table was not enforced while its index was replaced

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Deletes in the last step of the statement left orphans.
- **Cause:** The old index was hidden before the new one was public, so the key had no parent.
- **Fix:** The referenced index must be public before and after the statement. Otherwise it gets 1235, like other changes of that key.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
