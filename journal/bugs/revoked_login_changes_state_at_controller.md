# Revoked access changed state at the controller

**Found by** a model that did not write the code, by cutting a router off from the controllers during `ACCOUNT LOCK`, and then reconnecting it.

**Symptom.** After the lock had returned, a login at that router raised a table's `AUTO_INCREMENT` counter with an explicit id, so that others got 1467. It could also `KILL`.
`GET_LOCK` had the same gap.

**Cause.** Only the stores checked the accounts version that a router reports, and only DDL and account statements [confirmed the login](old_password_runs_ddl_after_cut.md).

**Fix.** These are the effects of a session that pass no store:

| Effect | Guard |
|---|---|
| Reserving or raising `AUTO_INCREMENT` values, `GET_LOCK`, a relayed `KILL` | The controller refuses a router below the stores' minimum version. The router repeats the request, and reports the new version once it has ended the revoked statements |
| DDL, account statements, `SHOW` of the cluster's state | The router loads the current catalog and confirms the login, or fails |
| A `KILL` within the router, other `SHOW` statements, [`EXPLAIN` and `ANALYZE TABLE`](revoked_access_explains_at_late_router.md), `information_schema`, `mysql` | The same, but after 1 s without a controller it goes by the stores' copies |
| Revoking `AUTO_INCREMENT` blocks | It follows a read at the stores, or is DDL |
| Renewing and releasing a named lock | None. A session waits for its release, and an open connection keeps its locks in MySQL too |

| Option | Why it was not built |
|---|---|
| Refresh the catalog before every controller call | It adds a round trip to each `GET_LOCK` and each explicit id above the counter. |
| Refuse a local `KILL` without a controller | Drivers cancel queries with it, and queries run without the controllers. |

**Limits.** At first, a router that got no answer from a controller or three random stores within 1 s allowed the third row by its old accounts. It knew only the stores of the routes that it had used or received.
With paused controllers, a local `KILL` passed in the first round on each new cluster, and in no later one. That was [fixed later](isolated_router_uses_old_accounts.md). Until a router learns of the change,
a revoked insert can also use up the block of values that the router already has.

**Cost.** A local `KILL` and a query of `mysql` read the catalog version from the controller. Such a `KILL` took 1.0 s with all controllers down, and under 0.01 s before.
A relayed one confirms the controller's leadership. No message changes.

**Tests.** `TestControllerRefusesRouterWithoutRevocation` in `controller`. `TestRevokedAccessChangesNothingAtTheController`, `TestLockedAccountNeitherKillsNorReadsMetadata` and
`TestLocalKillNeedsNoController` in `sqlengine`.
