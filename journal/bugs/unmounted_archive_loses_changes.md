# Changes were published under an empty mount point

- **Found by:** A model that did not write the code, which unmounted a directory archive for 3 s.
- **Symptom:** After the remount, consumers got 1236 and `restore` failed, while `status` showed no error.
- **Cause:** `Create` made every missing parent, and the collector looked for the previous segment only when its session began.
- **Fix:** Only the probe creates a cluster's directory, and it follows the check of the last segment. Without that directory, a request fails with an error other than "not found". The collector checks the previous segment before each new one. An epoch that follows a gap requires its predecessor.
- **Rejected:** The check alone: the file system can be unmounted between it and the write.
- **Cost:** One more read of the archive for each segment.
- **What remains:** An archive that is turned on [for the first time](archive_turned_on_while_unmounted.md) while it is unmounted looks like a new one, and is written under the mount point. After the remount the feed stops, and `status` says that the archive lacks its last segment.
- **Test:** `TestEmptyMountPointIsNoArchive` in `internal/kv/archive`, and `TestCollectorPublishesNothingAfterAMissingSegment` and `TestEpochAfterAGapWaitsForTheArchiveOfItsPredecessor` in `internal/tool/simulation`.
