# A replaced password runs DDL when a router's cut ends

**Found by** a model that did not write the code, by cutting a router off from the controllers during a password change.

**Symptom.** Logins with the old password at that router truncated tables and replaced the password as the cut ended.

**Cause.** The stores' fence covers only row requests. DDL and account statements refresh the catalog and check the new grants, but not the login,
so they race with `EnforceAccounts`.

**Fix.** After its refresh, such a statement waits for `EnforceAccounts` if the new accounts would not admit its login. That either closes the connection or
lets it go on. After 2 s it gets 1213.

`KILL`, named locks and `AUTO_INCREMENT` had [the same gap](revoked_login_changes_state_at_controller.md).

**Test.** `TestReplacedPasswordRunsNoDDL` in `sqlengine`.
