# An insert that timed out exempted an empty scan from validation

- **Found by:** A model that did not write the code, comparing random `READ COMMITTED` transactions with replays in MySQL 8.4.
- **Symptom:** An `INSERT` with a duplicate primary key got 1205 for a global unique entry, and the transaction then committed past a row that had entered its range, also at 55885d9.
- **Cause:** The scan was exempted when the duplicate was locked, before the statement's outcome was known.
- **Fix:** That of [the changed primary key](empty_scan_exempt_by_primary_key_update.md).
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
