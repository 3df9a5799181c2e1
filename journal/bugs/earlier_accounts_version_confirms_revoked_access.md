# An earlier accounts version confirmed revoked access

**Found by** a model that did not write the code. It paused a router, ran `CREATE USER` and then `REVOKE`, sent a statement, and resumed the router.
The script was meant for [another bug](revoked_login_changes_state_at_controller.md), and still failed after that fix.

**Symptom.** An `INSERT` that was sent after the `REVOKE` had returned stored its row, in 8 of 8 rounds. A login after `ACCOUNT LOCK` could likewise stay open.

**Cause.** The router first got the version of `CREATE USER`, which was waiting in its socket and forbade nothing, and enforced it. It then took everything that older versions
had admitted to precede any later revocation. So it left the statement running, and the stores accepted its retry under the newest version.

**Fix.** A separate confirmed version decides that. It rises only when the controller has shown that no revocation after the enforced version has returned. A session forgets
the grants of its ended statements and transactions, which that version no longer bounds. With both fixes, none of 15 rounds with `REVOKE` and 15 with `ACCOUNT LOCK` had an effect.

**Rejected.** Asking the controller after every change of the accounts delays a cut-off router's next change by 1.5 s.

**Cost.** A late router closes all connections that the new accounts would not admit, however old, unless it has kept them through an earlier change.

**Tests.** `TestEarlierAccountsVersionConfirmsNoRevokedAccess` and `TestLateRouterKeepsSessionThatNoLongerUsesRevokedGrants` in `sqlengine`.
