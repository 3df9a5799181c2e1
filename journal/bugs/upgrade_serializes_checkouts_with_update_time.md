# An upgrade serialized the checkouts of a table with an ON UPDATE column

- **Found by:** A model that did not write the code, running new stores with a router of 088bac11.
- **Symptom:** From the first new store until the last new router, each increment of a row waited for the `COMMIT` of the previous one.
- **Cause:** Increments with [different constants](increments_reorder_constants.md) waited at any cluster version, and the old routers send each `ON UPDATE` time as a constant.
- **Fix:** Below cluster version 5, a store ignores the constants of such a lock, as 088bac11 did.
- **Test:** `TestDifferentConstantsShareALockBelowVersion5`.
