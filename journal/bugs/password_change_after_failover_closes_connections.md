# A password change after a failover closed connections

**Found by** a model that did not write the code, by killing the leading controller just before `ALTER USER`.

**Symptom.** Healthy routers closed the account's connections in 4 of 6 rounds.

**Cause.** The new leader waited only for the routers that had already found it. The others counted as [late](revoked_access_continues.md).

**Fix.** A leader that has a predecessor starts no revocation in its first 2 s, which exceeds a router's longest backoff.
A router that takes longer, as it can when the old leader is paused, is still late.

**Cost.** Such a statement takes up to 2 s longer.

**Test.** `TestRoutersAreNotLateForRevocationAfterFailover`.
