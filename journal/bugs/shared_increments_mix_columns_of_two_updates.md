# A row had one increment's state and another's time

- **Found by:** A model that did not write the code, reading 39797418 and overlapping two updates of a job.
- **Symptom:** The row had the `state` of the last commit and the future `run_at` of the other, which no serial order gives: 6 of 6 times. No released version has this bug.
- **Cause:** The [attempt to keep later update times](shared_increment_reverses_update_time.md) kept any later value, while the statement's other constants replaced theirs.
- **Fix:** That attempt is reverted.
- **Test:** `TestSharedIncrementStoresAllItsConstants` in `sqlengine`.
