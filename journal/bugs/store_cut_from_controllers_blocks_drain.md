# A store that was cut off from only the controllers blocked drains and repairs

**Found by** a model that did not write the code, with firewall rules on processes.

**Symptom.** The drain of another store had not ended after 150 s. `status` said "no leader" for the partitions that the cut-off store still led and served.

**Cause.** Splits, merges and moves called a partition's leader only directly, and a store does not hand over for lack of controllers.

**Fix.** If a follower names a leader that has not answered, the controller opens the tunnel that routers use, from cluster version 3. A drain then ends, and after the
dead timeout the store's own replicas are replaced. A handover by the store was not built: it cannot tell this cut from an outage of all controllers.

**Remaining.** `status` still counted those partitions as unavailable, which was [fixed later](status_false_unavailable.md).

**Test.** `TestDrainEndsBesideAStoreThatIsCutFromTheControllers` in `controller`.
