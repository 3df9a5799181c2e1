# An ignored error 1062 exempted an empty scan from validation

- **Found by:** A model that did not write the code, reading the [fix for changed primary keys](empty_scan_exempt_by_primary_key_update.md).
- **Symptom:** After `INSERT IGNORE ... ON DUPLICATE KEY UPDATE id = 4` had skipped a collision, a transaction that wrote nothing committed although it had seen a phantom. No released version has this bug.
- **Cause:** The changed row's own unique entry counted as a duplicate, and the collision with another row gave the error that exempts.
- **Fix:** Only mutations that are all inserts exempt a scan.
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
