# An archive that was turned on again was written under its mount point

- **Found by:** The project's own known issues.
- **Symptom:** After the mount the feed stopped, and no time since the archive was turned off could be restored.
- **Cause:** The controller forgot the last epoch when the archive was turned off, so an empty mount point passed for a new archive.
- **Fix:** It keeps that epoch and its location, and the collector waits for them. An archive that is turned off while its collector reports an error is forgotten, so "off and on" still abandons a lost one.
- **No fix:** At a location's first use, an empty mount point and an empty directory are the same to the cluster. After the mount, `status` names the missing segment.
- **Cost:** An archive that was emptied on purpose must be turned off and on once more.
- **Test:** `TestArchiveThatIsTurnedOnAgainWaitsForItsEarlierEpoch`.
