# One altered table blocked all metadata while the controllers were down

- **Found by:** A model that did not write the code, trying the [confirmation of accounts](isolated_router_uses_old_accounts.md), which caused it.
- **Symptom:** In 3 of 55 kills of all controllers during DDL, `SHOW TABLES` got 1213, so Rails could not read an unaltered table.
- **Cause:** The probes used only the first table of each group, of which the stores had a later version than the router.
- **Fix:** They use all tables of a group.
- **Test:** `TestConfirmAccounts` in `kvclient`.
