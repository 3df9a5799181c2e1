# A revocation stalled a cut-off router

**Found by** a model that did not write the code, by dropping an account that held a `GET_LOCK` lock on a router without controllers.

**Symptom.** All accounts' row requests on that router got error 1213 for 10 s.

**Cause.** The router reports new accounts once the revoked sessions have ended, and a session first waited for the release of its named locks.

**Fix.** A session counts as ended after its rollback. `RELEASE_LOCK` and a reset stop waiting for the controller when they are interrupted.

A revoked write that was interrupted during an attempt got error 1180 with "request not sent", the reason of an earlier attempt.
The error now describes the attempt whose outcome is unknown.

**Tests.** `TestCutOffRouterEndsRevokedAccess/named_lock` in `test/clients`, and `TestOverloadAfterAmbiguousAttemptIsOutcomeUnknown`.
