# ALTER TABLE evaluated rules in UTC

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** At +09:00, old rows got the previous day, and a `CHECK` refused valid rows.
- **Cause:** The job had neither the session's zone nor a time.
- **Fix:** It has both, and a replica gets the zone.
- **Cost:** Outside UTC, such a statement needs cluster version 5.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`, and `TestReplicaEvaluatesAddedRulesInTheZoneOfTheirStatement` in `test/changefeed`.
