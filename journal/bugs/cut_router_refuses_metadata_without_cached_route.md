# A cut-off router refused metadata although it could find partitions

- **Found by:** A model that did not write the code, trying the [confirmation of accounts](isolated_router_uses_old_accounts.md), which caused it.
- **Symptom:** After its only cached table had been dropped, a router without controllers gave Rails, Django and Sequelize 1213 until a plain `SELECT` ran.
- **Cause:** The probes used only cached routes.
- **Fix:** They also look up the first partition of a group that has none cached.
- **Test:** `TestConfirmAccounts` in `kvclient`.
