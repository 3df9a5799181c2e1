# The upgrade from f897b38 activates accounts with a subnet host

**Found** by a model that did not write the code, which tried logins before and after an upgrade.

**Symptom.** f897b38 accepted `app@'127.0.0.0/255.0.0.0'` and never matched it, so an operator added `app@'%'`. After the upgrade the subnet
account comes first: its abandoned password logs in, and the current one does not.

**Cause.** Subnet hosts work since 55885d9, as in MySQL.

**Fix.** The subnet accounts of a cluster or backup that never ran version 2 are decoded as locked and dormant: logins skip them until `ACCOUNT UNLOCK`.
55885d9 keeps the first format until the next account statement, and its users may rely on such an account, so the format alone does not decide.
The controller records in the catalog that the version rose from 1 to 3.

**Cost.** At cluster version 1, a statement that would activate a subnet account gets 1235.

**Tests.** `TestSubnetAccountOfVersion1StaysDormant` in `accounts`, `TestRevocationHoldsThroughAnUpgrade` in `test/compatibility`.
