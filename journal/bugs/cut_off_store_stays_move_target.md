# A store that its peers could not reach stayed the target of repairs

**Found by** a model that did not write the code, by draining one store while another was cut off from the stores but not from the controllers.

**Symptom.** The drain never ended. Each move stalled, and was planned again with the same target.

**Cause.** Liveness comes from the heartbeats to the controller, and the cut-off store had the least load. A failed move delayed only its partition.

**Fix.** After a repair has stalled, its targets are the last choice of repairs for 2 minutes.

**Not covered.** Where zones leave no other choice, it stays the target. The voters that it already has needed [another fix](cut_off_store_keeps_voters.md).

**Test.** `TestDrainEndsBesideAStoreThatItsPeersCannotReach` in the simulation.
