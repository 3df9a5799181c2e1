# A store with a slow uplink kept leading

- **Found by:** A model that did not write the code, limiting one store's outgoing traffic to 0.3, 1 or 4 Mbit/s under load.
- **Symptom:** The store marked itself slow, but its partitions' writes failed for as long as the fault lasted.
- **Cause:** Its transfers waited behind its backlog, and its followers elected no other leader. [Any byte of a frame](large_commit_breaks_liveness.md) counted as a heartbeat, and so did a batch that was many seconds late.
- **Fix:** Only each further 512 KiB of a frame counts. A store that reports itself slow and still leads is not live while its round trips exceed 1.6 s. Writes that began 5 s after the fault all succeeded.
- **Rejected:** Judging by the round trip alone. A large commit, or a delay of all links, would then end every leadership.
- **Cost:** Below about 5 Mbit/s for each follower, a large entry again makes its leader look dead. Such a write would miss its deadline anyway.
- **Tests:** `TestPeerLivesWhileItsLargeBatchArrives`, `TestSlowLeaderWithLateBatchesIsNotLive` in `multiraft`.
