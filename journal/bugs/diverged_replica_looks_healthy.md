# A replica with writes that its peers had lost looked healthy

- **Found by:** A model that did not write the code, whose random faults exceeded the limit of old disks. Reduced to three stores that all start from old copies, after which one gets its newer disk back.
- **Symptom:** The replica applied nothing, `hotsplit check` waited for minutes, and `status` showed a healthy cluster in 10 of 10 samples, or in 4 of 10 if the leader's log was the longer one.
- **Cause:** Raft compares no entry below the commit index. Beside a shorter log the replica acknowledged its own commit index, so it counted in quorums for entries that it lacked.
  Beside a longer one it rejected each append, and the leader took that for a lost entry and forced an election, which reset its measure of the lag.
- **Fix:** A replica compares each append with its committed entries. After a conflict it takes no append and does not campaign.
  `status` counts it as `halted` and its partition as under-replicated, `check` reports it at once, and the metric is `hotsplit_store_halted_replicas`.
- **Failed attempts:** Comparing only applied entries passed in the simulation. On processes the first append arrived before the log's replay, and the leader then sent no other.
- **Rejected:** Replacing the replica at once, since it may be the only copy of acknowledged writes. A snapshot still replaces it once the leader's log has been truncated past it.
- **What remains:** Two histories whose entries have equal terms at equal indexes look alike; only `check` finds those.
- **Test:** `TestStatusShowsAReplicaThatAppliedLostWrites` in `internal/tool/simulation`, and `TestAppendConflictsOnlyWithCommittedEntries`.
