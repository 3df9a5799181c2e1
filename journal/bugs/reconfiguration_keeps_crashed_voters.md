# A lower replication factor kept crashed stores as the majority

**Found by** a model that did not write the code, by lowering the factor 0.3 s after killing two of five stores.

**Symptom.** Partitions stayed unavailable although three running stores had their rows.

**Cause.** The leader entered the joint configuration on the liveness of its peers, which lasts up to 800 ms beyond a crash. Leaving it needs a majority of the new voters.

**Fix.** If the new voters tolerate fewer crashes than the old ones, or none, a majority of them must answer a heartbeat after all other conditions hold.
That also covers a demotion and the move of a sole copy. A crash after that answer is a failure of the new configuration.

**Cost.** One round of heartbeats for those changes. A move among three or five live voters is unchanged.

**Test.** `TestLowerReplicationFactorKeepsNoCrashedMajority` in `controller`.
