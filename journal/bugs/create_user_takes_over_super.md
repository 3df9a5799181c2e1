# CREATE USER sufficed to take over an administrator

**Found by** a model that did not write the code, by reading the privilege checks.

**Symptom.** An account with only `CREATE USER` changed the password of one that had `SUPER` through a role.

**Cause.** `checkTarget` looked only at the target's direct grants.

**Fix.** It uses the target's effective privileges from before the statement. That also protects a role that holds such a role.

**Test.** `TestSuperThroughRoleProtectsAccount` in `accounts`.
