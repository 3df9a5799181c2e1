# ALTER TABLE needed SELECT

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** `MODIFY ... NOT NULL` got 1142 for an account that MySQL accepts.
- **Cause:** The query that examines the rows had the session's privileges.
- **Fix:** It resolves its table without them.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
