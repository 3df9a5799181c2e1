# A list omitted a commit whose leader was deposed

- **Found by:** The author of [lists at a timestamp](../list-snapshots.md), by reasoning.
- **Symptom:** A list could omit a two-phase commit, and show a write that followed a read of it.
- **Cause:** The primary's leader took the apply timestamp after a pause, while its successor had already shown the commit. Only a limit of 250 ms by its own clock guarded against that.
- **Fix:** The leader reports the timestamp only after a quorum has confirmed its term and raised its clocks to it. Otherwise the resolutions have bounds, as after a reader's resolution.
  A commit asks for that only if one of its prepares has met a partition with lists.
- **The same mistake elsewhere:** A deposed leader that was elected again served its own late timestamps, also of single-partition writes. Those of earlier terms are now bounds, from the proposal to the apply.
- **Rejected:** Deriving the timestamp from the proposal and the last read needs no round trip, but a read that its router confirms raises no follower's clock.
- **Cost:** One round trip to a follower, without a sync, in each two-phase commit of a partition that has had lists lately. That round trip was not timed by itself.
  With it and the [changes to views](wide_list_fails_beside_slow_store_and_transfers.md), `step 40000` with 10% lists on 8 pieces took 318, 344 and 340 µs of CPU a request, against 315, 343 and 341.
  The lists' p99 was 20, 21 and 22 ms, against 60 (on a busy host), 22 and 20. That load has few two-phase commits, if any.
- **Tests:** `TestDeposedLeaderReportsNoApplyTimestamp` pauses the leader and steps its clock back. `TestCommitsBesideListsHaveApplyTimestamps`, `TestApplyTimestampsOfFormerTermAreBounds`.
  `TestListKeepsOrderOfCommitOfDeposedLeader` replaces a test whose model store reported the late timestamp.
