# A replaced password runs DDL when a router's cut ends (open)

**Found by** a model that did not write the code, by cutting a router off from the controllers during a password change.

**Symptom.** Logins with the old password at that router truncated tables and replaced the password as the cut ended.

**Cause.** The stores' fence covers only row requests. DDL and account statements refresh the catalog and check the new grants, but not the login,
so they race with `EnforceAccounts`.

**Possible fix, untried.** Send the enforced version with `ChangeSchema` and `SetPrivileges`, and let the controller refuse one below its minimum.
`KILL`, named locks and settings need the same review.

**Test.** `TestReplacedPasswordRunsNoDDL`, expected to fail.
