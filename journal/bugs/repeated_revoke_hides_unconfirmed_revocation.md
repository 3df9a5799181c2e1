# A repeated REVOKE hid an unconfirmed revocation

**Found by** a model that did not write the code, as a lead. It was reproduced by repeating a `REVOKE` with two of three stores down.

**Symptom.** The first `REVOKE` gave 1180, because a cut-off router could still allow the access. The second gave 1141, "no such grant", although nothing had been confirmed.

**Cause.** The change was saved, so the repetition failed on the router, before the step that confirms it. `DROP USER`, `DROP ROLE` and `RENAME USER` take the same path to 1396.

**Fix.** Before it returns 1141, 1147, 1269 or 1396 for these statements, the router saves the unchanged accounts as a revocation, as `REVOKE IF EXISTS` does.
If that is not confirmed, the client gets [1213](failed_revocation_reports_change_saved.md).

**Rejected.** Comparing the accounts version with the controller's minimum: that is saved before the stores confirm it.

**Cost.** Such a failing statement takes as long as a successful one, and raises the accounts version. While a partition has no majority, or below cluster version 3,
it gives 1213 even for a grant or an account that never existed.

**Test.** `TestRepeatedRevocationReportsThatItIsUnconfirmed` in `test/clients`.
