# A password change during a controller restart closed connections

**Found by** a model that did not write the code, by changing passwords continuously beside graceful restarts of the controllers.

**Symptom.** Healthy routers closed 34 connections of the changed accounts in 153 restarts.

**Cause.** The minimum accounts version was only in the leader's memory, so a new leader set it to the current version. A change that was committed, but had not returned, then
counted as returned, and every router as late. Since the [confirmed version](earlier_accounts_version_confirms_revoked_access.md), that closes connections of any age.

**Fix.** The leader commits the minimum before it uses it, and a successor loads it. The first change under cluster version 3 creates the record beforehand. Until then a
leader starts from the current version. A sole controller with an old disk takes the minimum from the stores' copies, which it did not do before.
The script then closed none of 25,326 connections in 48 restarts, against 3 of 11,316 in 24 before.

**Rejected.** Reading the minimum from the stores at each failover makes the proof wait for a quorum of them.

**Limits.** A router that finds no leader within 1.5 s of getting the change still counts as late.

**Cost.** One more write of the controller group for each revocation, and a new record that is written only from cluster version 3 on. Its latency was not measured.

**Tests.** `TestFailoverKeepsMinAccountsVersion` and `TestRolledBackSoleControllerTakesAccountsFromStores` in `controller`.
