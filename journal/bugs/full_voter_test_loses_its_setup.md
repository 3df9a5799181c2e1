# A test of full disks lost its own setup

- **Found by:** `make test-race` on a loaded machine; then 1 of 207 runs on three contended CPUs.
- **Symptom:** `TestFullVoterThatNeedsASnapshotCountsForNoQuorum` waited in vain for a leader without a majority.
- **Cause:** The test was wrong. The voter that should need a snapshot had applied its missing entry without one, probably from an append that was in flight when the others dropped their logs. The leader then rightly counted it.
- **Fix:** The test notices that case and builds its setup again, at most three times. Its checks and timeouts are unchanged.
