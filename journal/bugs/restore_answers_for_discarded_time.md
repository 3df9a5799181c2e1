# A restore of a discarded time returned the surviving history

- **Found by:** The model that fixed [the order of epochs](upgrade_keeps_discarded_epoch_newest.md), by reading its fix.
- **Symptom:** Below cluster version 5, an epoch can continue after a start from old disks. For a time at which the discarded epoch had no full backup, `restore --as-of` exited with 0 and had the rows of the old disks.
- **Cause:** The search fell back to the continued epoch, whose timestamps span that time.
- **Fix:** Up to the end of a discarded epoch, a continued one answers only for times up to a backup or segment that also ends by then. Other times get an error that names the next restorable one.
- **Rejected:** Beginning a new epoch below version 5 too. That would not help the archives that 088bac11 has written.
- **Cost:** The time between the last archived commit and the copying of the disks is refused too. The changes that the discarded cluster had not archived when it stopped stay unknown.
- **Test:** `TestContinuedEpochDoesNotAnswerForDiscardedTimes` in `internal/kv/archive`.
