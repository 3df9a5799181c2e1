# An isolated router used its old accounts

**Found by** a model that did not write the code, by sending statements to a router that had missed a revocation.

**Symptom.** After `ACCOUNT LOCK` had returned, the account read `mysql.user` and other metadata, and killed root's queries on that router.

**Cause.** These statements send no request that a store checks. The router asked for a newer catalog, and took 1 s of silence as permission.

**Fix.** Without a controller, the router reads an empty span from up to 16 random partitions, and needs one answer. A revocation returns only once
[no partition serves an older router](revoked_access_continues.md), so metadata now has the same proof as rows. Otherwise the statement gets 1213.

A `KILL` between sessions with the same account, host and password needs no proof. It uses no privilege, and a missed revocation applies to both.
So a driver can still cancel its own query on an isolated router.

**Rejected.** The catalog copies of a majority of the stores: a revocation need not reach stores without replicas, and the router's list of stores may be outdated.
Always refusing without a controller would stop ORMs that read the schema when they connect.

**Cost.** Without a controller, a router refuses these statements if it reaches no partition or can find none, as in a cluster without tables.
With all stores paused, the refusal took 2.9 s. A success takes 1.0 s, as before.

**Tests.** `TestIsolatedRouterRefusesLockedAccount` and `TestPartitionConfirmsAccountsWithoutController` in `sqlengine`.
`TestShowCreateTableReportsUnavailableCounter` now reads its table before it stops the controller.
