# A restore preferred the epoch of a discarded history

- **Found by:** A model that did not write the code, which started all nodes from copies made before a gap.
- **Symptom:** The default restore had the discarded rows and exit status 0, and later times were refused.
- **Cause:** An epoch's number was the catalog version, which the old disks had lowered.
- **Fix:** A collector reports the archive's highest epoch when its session begins. If that is above the controller's, or equals one that has not started, the controller begins an epoch above it.
- **Rejected:** Ordering epochs by their times, which would trust clocks, and would still mix two histories of one number.
- **Cost:** It needs cluster version 5. A cluster whose archive already has such an epoch gets one gap.
- **Test:** `TestEpochRisesAboveThoseOfADiscardedHistory` in `internal/tool/simulation`.
