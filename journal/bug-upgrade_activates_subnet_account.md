# The upgrade from f897b38 activates accounts with a subnet host

**Found** by a model that did not write the code, which tried logins before and after an upgrade.

**Symptom.** f897b38 accepted `app@'127.0.0.0/255.0.0.0'` and never matched it, so an operator added `app@'%'`. After the upgrade the subnet
account comes first: its abandoned password logs in, and the current one does not.

**Cause.** Subnet hosts work since 55885d9, as in MySQL.

**Why the code is unchanged.** Skipping such accounts when the first format is decoded would lock out the users of 55885d9 who rely on them:
that release keeps the first format until the next account statement, and writes it during an upgrade. The stored account does not say which release
made it. The account does what its definition says, so the changelog's steps now list these accounts before the upgrade.
