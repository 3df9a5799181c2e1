# Below cluster version 3, a revocation succeeded without being enforced

**Found by** the model that fixed [revoked access at version 3](revoked_access_continues.md).

**Cause.** An old router reports no accounts version, and an old store checks none. Routers have no records, so nobody can tell whether one is cut off.

**Fix.** A new router saves the change, which connected routers apply as before, and then returns 1180 with the remedy. Refusing it outright would leave
no way to revoke during an upgrade.

**Cost.** Scripts see that error until the version rises. A statement that an old router runs still reports success, as its release always does.

**Test.** `TestRevocationHoldsThroughAnUpgrade` in `test/compatibility`.
