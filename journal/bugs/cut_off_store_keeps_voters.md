# A store that its peers could not reach kept its voters

**Found by** a model that did not write the code, with a [drain beside such a store](cut_off_store_stays_move_target.md).

**Symptom.** Its partitions tolerated no further failure for as long as the cut lasted, although a spare store ran.

**Cause.** Liveness came only from the heartbeats to the controller.

**Fix.** A heartbeat lists the peers that the store cannot reach. If those are at least two and most of its running peers for the dead timeout, the planner drains the store.
The connected stores must be a majority and at least the replication factor, so a fault of the whole network moves nothing.

**Safety.** Only the planner's input changes. The store counts as draining and not as dead, so no partition loses a voter before it has another.

**Cost.** Once it has no replica, the store has no peer to miss, and moves to it stall until the cut ends or it is stopped.

**Tests.** `TestVotersOnAStoreThatItsPeersCannotReachAreReplaced` and `TestStoresThatAreAllCutOffAreNotIsolated` in the simulation.
