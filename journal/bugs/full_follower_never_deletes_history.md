# A full follower kept and added history

- **Found by:** A model that did not write the code, with scripts on processes with limited disks.
- **Symptom:** One store that history had filled stayed full. With `--history-retention`, `TRUNCATE` freed nothing on it (`truncate_frees_nothing_on_full_follower`).
- **Cause:** Only a full leader stopped the recording, and a full store hands over its leaderships.
- **Fix:** A full store deletes its own undo records and starts no recording. No write depends on them, so replicas may differ in them, as after a copy.
- **Rejected:** Stopping the recording on all replicas when any is full. One full follower would then end every snapshot of its partitions.
- **Cost:** If that store leads later, reads at times before it had space get an error.
- **Test:** `TestFullFollowerDeletesItsHistoryAndRecordsNone` in `store`.
