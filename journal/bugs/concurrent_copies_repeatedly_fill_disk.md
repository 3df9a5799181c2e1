# Concurrent copies filled a disk again and again

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** A store with space for two of four copies started all four and aborted all four, 24 times in 46 s.
- **Cause:** A copy's size counted only once the disk was full, and the aborts ended that state and the backoff.
- **Fix:** A copy starts only if it fits beside the rest of the running ones. The sizes ignore compression, so a sole copy, or one for a quorum, always starts.
- **Cost:** Near the reserve, compressible partitions are copied one at a time.
- **Test:** `TestCopiesStartOnlyIfTheyFitTogether`.
