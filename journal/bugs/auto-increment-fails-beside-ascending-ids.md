# Adding AUTO_INCREMENT failed beside writers of ascending ids

- **Found by:** A model that did not write the code, with concurrent writers.
- **Symptom:** It got 1213 130 times in 15 rounds.
- **Cause:** The router read the highest value before the column refused writes, and the job failed on a higher one.
- **Fix:** The job raises the counter above it.
- **Test:** `TestCounterStartsAboveValuesThatTheRouterMissed` in `controller`.
