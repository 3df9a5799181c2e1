# A set with one store down and one starved had no leader

- **Found by:** The run on [300 stores](../full-load.md#why-300-stores-failed), in which up to 5,800 partitions were unavailable.
- **Cause:** One flag decided both whether to depose a peer and whether it counts for a quorum.
- **Fix and cost:** [Late peers](../late-peers.md).
- **Tests:** `TestLeaderServesBesideADeadAndAStarvedVoter`, `TestBackloggedStoreStillVotesBesideADeadStore`, `TestSlowLeaderThatIsCutOffRefusesRequests`.
