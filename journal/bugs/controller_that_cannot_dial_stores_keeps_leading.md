# A controller that could not call the stores kept leading

**Found by** a model that did not write the code, with an egress firewall rule on processes.

**Symptom.** `RENAME TABLE`, `ALTER TABLE` and the repair of a dead store waited for the whole cut, although two controllers could have run them.

**Cause.** The [earlier handover](cut_off_controller_keeps_leading.md) counts only incoming requests, and heartbeats still arrived.

**Fix.** The leader surveys one running store a second, and all of them if that fails. If no majority answers, it asks the other controllers to survey the same stores.
It hands over to a voter that reaches a majority in four consecutive rounds. Dead stores are not counted, and if no controller does better, none hands over.

A successor that the stores cannot call returns the leadership. So the same successor is chosen again only after the dead timeout plus 5 minutes.

**Cost.** One empty survey a second, and two optional fields in the probe. A controller of an earlier release reports no reachable store, so it is never chosen.

**Not covered.** A leader that can call most stores keeps leading. It reaches the partition leaders on the others [through tunnels](store_cut_from_controllers_blocks_drain.md).

**Tests.** `TestControllerThatCannotCallStoresHandsOver`, `TestControllerKeepsLeadingWithoutABetterCaller` and `TestControllerLeadershipSettlesBetweenOppositeCuts` in `controller`.
