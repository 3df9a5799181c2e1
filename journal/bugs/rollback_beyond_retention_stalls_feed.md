# The feed stalled after a start from disks older than the retention

- **Found by:** A model that did not write the code, in a random sequence of unmounts, gaps and starts from old copies, with a retention of 30 s.
- **Symptom:** The feed began no new epoch, so the default restore exited with 0 and had the discarded history.
- **Cause:** The collector stopped at the cluster's last segment, which had expired, before it reported the later segments and epochs.
- **Fix:** It reports those first. An archive without any still stops the feed, because it may be unmounted.
- **Test:** `TestFeedHasAGapAfterAStartFromDisksOlderThanTheRetention` in `internal/tool/simulation`.
