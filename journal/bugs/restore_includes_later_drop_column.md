# A restore lacked a column that was dropped after its time

- **Found by:** A model that did not write the code, which noted the time and then ran `DROP COLUMN` through another router than the application's.
- **Symptom:** `restore --as-of` exited with 0 without the column.
- **Cause:** The change got the controller's clock, which lagged behind commits that were already acknowledged.
- **Fix:** While the feed is on, the controller exchanges one message with each running store before it accepts a job. The answers raise its clock.
- **Rejected:** The controller's wall time, because one wrong clock would advance the whole cluster. Reverting changes by wall time in the restore, because a commit may depend on them.
- **Cost:** One round trip for each schema change, and up to 1 s while a store that counts as running does not answer.
- **Test:** `TestSchemaChangeFollowsEarlierCommitsInTheFeed` in `internal/tool/simulation`.
