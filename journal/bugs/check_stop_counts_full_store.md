# `check-stop` counted a full store as a spare

- **Found by:** A model that did not write the code, by exhausting one store's disk before a rolling restart.
- **Symptom:** It approved the stop of a second store, after which every write got 1021.
- **Cause:** `appendReliableStores` ignored disk space.
- **Fix:** A full store is not reliable, for the risk counts of `status` too.
- **Cost:** None.
- **Test:** `TestFullStoreIsNoSpareForAStop`.
