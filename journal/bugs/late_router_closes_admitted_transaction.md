# A late router closed a transaction that no revocation affected

**Found by** a model that did not write the code. It revoked a privilege of an idle session, started a transaction there, and paused the router during a change of another account.

**Symptom.** `COMMIT` got 2013 in 3 of 3 rounds.

**Cause.** A session kept its latest grants across statements, because the fast path caches their answers. Those from before the `REVOKE` thus counted as used by the next transaction.

**Fix.** A statement outside a writing transaction starts with only the grants of the current accounts version. The fast path's cache is valid for one catalog version,
which it reads after that. The script then failed 0 of 6 commits.

**Tests.** `TestLateRouterKeepsFirstTransactionAfterRevocation` in `sqlengine`. `TestLateRouterInterruptsStatementWithCachedGrants` checks that the current grants stay.
