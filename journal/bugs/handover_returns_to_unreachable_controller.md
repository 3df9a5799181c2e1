# The leadership returned to a controller that no router reached, and stayed

**Found by** a model that did not write the code, with firewall rules on processes. It was an unreleased regression of the [outbound handover](controller_that_cannot_dial_stores_keeps_leading.md).

**Symptom.** The routers could not call leader A, which handed over to B. B could not call the stores and handed back. A then led for 340 s, and `GET_LOCK` and new ids got 1213, although C had no fault.

**Cause.** After a reversed handover for routers, A delayed the next one to every successor.

**Fix.** The delay applies only to the successors that A has tried since the last request of a router. Each is tried once, so the leadership still settles.

**Remaining.** B does not know whom the routers reach, so the leadership can pass through A. That took 5 s on processes.

**Test.** `TestControllerLeadershipReachesTheMemberWithoutAFault` in `controller`.
