# ALTER TABLE ... RENAME did not wait for its new name

- **Found by:** A model that did not write the code, by reusing a name while its table's rename waited for an outage.
- **Symptom:** Error 1050, although the documentation says that the change waits.
- **Cause:** `isNamePending` knew only `CREATE` and `RENAME TABLE`.
- **Fix:** It also reads the final name of an `ALTER TABLE`.
- **Test:** `TestChangesOntoANameWaitForItsDrop` in `controller`.
