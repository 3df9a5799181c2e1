# Revoked access ran EXPLAIN and ANALYZE TABLE at a late router

**Found by** a model that did not write the code, by sending many kinds of statement to a router that was paused during a revocation.

**Symptom.** Both succeeded after the revocation had returned.

**Cause.** Neither needs a store. `EXPLAIN` did not refresh the catalog, and neither confirmed the login.

**Fix.** They have the [guard of the other metadata statements](bug-revoked_login_changes_state_at_controller.md), as do `LOCK TABLES` and `FLUSH`.

**Open.** That guard goes by the old accounts if no controller or store answers within 1 s (`isolated_router_uses_old_accounts`). Refusing instead would end `SHOW` and
the cancelling of queries whenever the controllers are down. A fix needs a proof from a quorum of the stores, and was not tried.
`USE` and the preparation of a statement also go by the router's own accounts: a guard would put the controller on the path of every connection.

**Cost.** `EXPLAIN` reads the catalog version from the controller, and waits 1 s without one.

**Tests.** `TestLockedAccountNeitherKillsNorReadsMetadata`, and `TestIsolatedRouterRefusesLockedAccount` for the open case, in `sqlengine`.
