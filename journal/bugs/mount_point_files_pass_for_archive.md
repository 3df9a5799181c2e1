# An epoch began under a mount point that had files of an earlier release

- **Found by:** A model that did not write the code, in a random sequence of unmounts and gaps on an archive that 088bac11 began.
- **Symptom:** After the remount the feed stopped, and the changes since the gap were not restorable.
- **Cause:** Any epoch of the cluster counted as the predecessor. Below cluster version 5, every unmount could leave one under the mount point.
- **Fix:** The controller records the predecessor's number. The archive must have a segment of that epoch, or a higher epoch.
- **Test:** `TestEpochAfterAGapIgnoresFilesUnderTheMountPoint` in `internal/tool/simulation`.
