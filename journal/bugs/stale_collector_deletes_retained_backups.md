# A collector without a lease deleted by an old retention

- **Found by:** A model that did not write the code, which paused a collector while the retention rose, and resumed it without a controller.
- **Symptom:** With a retention of 7 days, a time 10 s ago was not restorable.
- **Cause:** Only a successful call to the controller ended the maintenance.
- **Fix:** Each pass reads its clock, and then has the controller confirm the lease and the retention. It uses the earlier of its own and the controller's time.
- **Cost:** Nothing expires while the controllers are down.
- **Test:** `TestCutOffCollectorDeletesNothing` in `internal/tool/simulation`.
