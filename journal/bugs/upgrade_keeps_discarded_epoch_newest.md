# After an upgrade, the retention deleted the current history and kept a discarded one

- **Found by:** A model that did not write the code, which started all nodes from copies below cluster version 5, and then upgraded.
- **Symptom:** The default restore exited with 0 and had the discarded rows. After the collector's next restart, the retention deleted the real epoch with its recent changes.
- **Cause:** Below version 5, the current epoch can be lower than a discarded one. The collector reported the highest epoch only when its session began, and the restore and the retention ordered epochs by number.
- **Fix:** Each report has the highest epoch. An epoch without the marker `ended` counts as newer than a higher one that ends before it, unless its clocks had jumped. Such epochs each keep their own retention.
- **Failed attempt:** That order alone. An epoch that has continued then answered for the times of the discarded one, without its rows.
- **Rejected:** The time of the newest backup: an epoch that continues after the old disks can have only backups from before the discarded one.
- **Cost:** One more request for each earlier epoch, and about ten for each epoch from the first one without a marker.
- **Test:** `TestDiscardedEpochOfAnEarlierReleaseIsNotTheNewest` and `TestDiscardedEpochWithAClockJumpIsNotTheNewest` in `internal/kv/archive`.
