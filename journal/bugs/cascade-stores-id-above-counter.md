# A cascade stored an id above the AUTO_INCREMENT counter

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** The value was generated again for another row.
- **Cause:** Referential actions write below the layer that observes explicit values.
- **Fix:** They report the value to that layer first.
- **Test:** `testdata/alter_rules.txt` in `sqlengine`.
