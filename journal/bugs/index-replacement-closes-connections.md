# Replacing a global index closed the connections of cached queries

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** The router panicked in their plans.
- **Cause:** The planner asked for the snapshot of a statement, which a template lacks.
- **Fix:** A template leaves a replaced index to the engine.
- **Test:** `TestScanOfAReplacedIndexIsLeftToTheEngine` in `fastpath`.
