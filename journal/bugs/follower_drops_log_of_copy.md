# A change of leader restarted a copy

- **Found by:** `TestCopyOutlastsChangeOfLeader`, whose seed changed its schedule after an unrelated change. It then failed for 5 of 20 seeds, with and without that change.
- **Symptom:** The new leader's log started after the snapshot that was being copied.
- **Cause:** A follower applied the retention limit itself, with the copy's progress of an earlier heartbeat. Early in a copy it dropped entries that the leader kept.
- **Fix:** While the leader reports a copy, it also reports the start of its log, and followers keep that much unless their disks are short. Earlier releases ignore the field.
- **Test:** The same, unchanged.
