# Revoked access continued

**Found by** a model that did not write the code, by cutting a router off from the controllers, pausing the leading controller, and shrinking the group.

**Symptom.** `REVOKE`, `DROP USER` and a password change succeeded, and another router went on serving the old access, without limit if it was cut off.

**Cause.** The controller waited a second for the routers that it knew, and then gave up silently. A sole controller also wrote no
catalog copies, so those of the earlier, larger group stayed valid.

**Fix.** Stores enforce the revocation, so the set of routers need not be known.

1. A router reports the version of its accounts on each connection (`transport/accounts.go`).
2. After its wait for the routers, the controller writes a minimum version into the catalog copies. A store refuses the row requests of an older router,
   which then takes the catalog from the stores.
3. The statement succeeds once all stores have saved the minimum, or a majority of each partition has and follows a leader that has. Raft connections
   carry the minimum, so a store that missed it learns it before it can win an election. Otherwise the statement gives 1180 after 10 s.
4. A router that learns of a revocation late ends the statements, transactions and logins that the new accounts would not admit, and only then reports the new version.
   Without that, a statement that was checked just before the news would be retried under the new version.

A sole controller writes copies too.

**Rejected.** A lease from the controllers stops all rows while they are down. A lease from the stores trusts clocks. Requiring all stores fails every
`REVOKE` during the outage of one.

**Cost.** A revocation saves the copy on every store, and takes about 2 s while a store is silent. A sole controller syncs one more file for each DDL statement.
A late router also closes connections that logged in with the old password before the change. The fence needs cluster version 3.

**Tests.** `TestCutOffRouterEndsRevokedAccess` in `test/clients`, `TestSilentStoreIsUnconfirmedWhileItMayLead`, `TestPeerSpreadsMinAccountsVersion`,
`TestSoleControllerSupersedesCopiesOfLargerGroup`.
