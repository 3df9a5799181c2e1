# SHOW CREATE TABLE omitted the counter at a late router

**Found by** a model that did not write the code. It paused a router during a `REVOKE`, and read definitions there while the router was ending a revoked statement.

**Symptom.** 24 of 320 definitions lacked `AUTO_INCREMENT=`, with no warning and all controllers up.

**Cause.** The [controller's check of the accounts version](revoked_login_changes_state_at_controller.md) also refused the request that only reads the counter.
The router gave up after 1 s and ignored the error.

**Fix.** Any router may read the counter; the statement has already confirmed its access. If a controller has answered the statement's catalog refresh, a failed read
is an error, after 10 s. Otherwise the counter is omitted with a warning. The script then gave 0 of 128, against 6 of 64 before.

**Tests.** `TestLateRouterShowsAutoIncrementCounter` and `TestShowCreateTableReportsUnavailableCounter` in `sqlengine`.
