# A column that was dropped and added again made the primary key nullable

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Many rows could have the key NULL, and the table's dump did not load.
- **Cause:** The new column joined an added primary key without becoming `NOT NULL`.
- **Fix:** An added column that joins a primary key is `NOT NULL`, and an explicit `NULL` gets 1171. A virtual one gets 3106.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
