# The feed missed old disks that a partition had left

**Found by** the design's own list of limits, by reading. The simulation reproduced it.

**Symptom.** Most voters of a partition started from old disks while no collector ran, and the partition then moved. The feed kept its UUID, although consumers could have rows that the cluster had lost.

**Cause.** Only a collector's request compared a disk with its mark, and the controller looked at the voters of that later moment.

**Fix.** Heartbeats carry the store's starts, and the controller saves a rollback before it counts the store as running. With the rollback it saves the stores that form a majority with that one,
so an old disk that reports after a move, or a peer that is lost, still ends the epoch.

**Rejected.** Saving each partition's voters: after a zone's rollback that would be about 60,000 sets in a record that every segment rewrites.

**Limits.** The epoch ends when the second old disk reports, and the feed continues until then. With five voters, a third old disk is missed if the controllers do not hear its store until it has been replaced. Only a collector renews a mark, so a rollback to a point after the last
one is not seen. Removing a peer of an old disk before a collector has confirmed the recovery ends the epoch, although nothing may be lost.

**Test.** `TestChangeFeedReportsGapWhenAPartitionHasLeftItsOldDisks` in `simulation`.
