# Filling a large generated column exhausted the controllers' memory

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Values of 1 MB took each leader above 1 GiB.
- **Cause:** Each worker built 256 rows of any size, and had 256 MiB for its expressions.
- **Fix:** A transaction ends after 512 KiB, and all jobs share one budget. The peak is 80 MiB. See [schema jobs](../schema-jobs.md).
- **Cost:** Expressions that need over 8 MiB are evaluated one batch at a time.
- **Test:** `TestEvaluationsShareOneBudget` in `backfill`, `TestEvaluationThatOutlastsEightLeadersIsReverted` in `controller`, and `testdata/alter_rules.txt` in `sqlengine`.
