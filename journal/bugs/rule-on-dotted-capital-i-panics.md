# A rule on a column with İ in its name panicked

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Error 1180 with a nil pointer.
- **Cause:** The names were listed in lower case, which turns İ into i, and looked up by case folding, which does not.
- **Fix:** They are looked up as written. A rule with two columns that are equal only in lower case gets 1235.
- **Rejected:** Another listing, because the stored column ids follow its order.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
