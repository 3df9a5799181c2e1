# Revoked access ran EXPLAIN and ANALYZE TABLE at a late router

**Found by** a model that did not write the code, by sending many kinds of statement to a router that was paused during a revocation.

**Symptom.** Both succeeded after the revocation had returned.

**Cause.** Neither needs a store. `EXPLAIN` did not refresh the catalog, and neither confirmed the login.

**Fix.** They have the [guard of the other metadata statements](revoked_login_changes_state_at_controller.md), as do `LOCK TABLES` and `FLUSH`.

**Limits.** That guard first went by the old accounts if no node answered within 1 s, which was [fixed later](isolated_router_uses_old_accounts.md).
`USE` and the preparation of a statement go by the router's own accounts: a guard would put the controller on the path of every connection.

**Cost.** `EXPLAIN` reads the catalog version from the controller, and waits 1 s without one.

**Tests.** `TestLockedAccountNeitherKillsNorReadsMetadata` in `sqlengine`.
