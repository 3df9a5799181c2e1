# AUTO_INCREMENT with an added generated column never ended

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Two thirds of the writes got 1412 meanwhile.
- **Cause:** The statement's own guard refused the fill with 1412, which the router took for a concurrent change.
- **Fix:** The fill passes the guard, and a job never reports 1412 for its own failure.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
