# The lag stayed low while the feed had not started

- **Found by:** A model that did not write the code, which set an archive without a collector.
- **Symptom:** `HotsplitFeedBehind` did not fire, although nothing was archived.
- **Cause:** Before an epoch starts, the controller advances its position so that stores delete their records. The lag was that position's age.
- **Fix:** Until the start, the lag counts from the end of the previous epoch, or from when the archive was set. A new leader counts from zero.
- **Test:** `TestFeedLagRisesBeforeTheEpochStarts` in `internal/tool/simulation`.
