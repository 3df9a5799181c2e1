# A restore never published its table beside temporary tables

- **Found by:** A model that did not write the code, which read [the fence of stalled restores](stalled_restore_acts_after_rerun.md) and ran `restore --table` beside 24 sessions. 088bac11 does not have it.
- **Symptom:** Beside 30 temporary tables a second, a restore of one row had not ended after 40 s.
- **Cause:** The publication names the catalog's version, and each temporary table raised that before the request arrived. So do an import's `CREATE` and `RENAME`.
- **Fix:** The controller refuses such a request only if [the permanent part](../session-tables.md#the-permanent-part-of-the-catalog) has changed since.
- **What remains:** Other schema changes at such a rate delay the publication until they pause.
- **Test:** `TestTemporaryTablesOutdateNoExpectedCatalogVersion` in `internal/control/controller`.
