# Error 1062 for a locked key exempts no empty scan

- **Found by:** A model that did not write the code, comparing random `READ COMMITTED` transactions with replays in MySQL 8.4.
- **Symptom:** `COMMIT` gets 1213, as at 55885d9. If the key was locked by an insert that was rolled back to a savepoint, that is new for a local index, since [a successful insert exempts nothing](empty_scan_exempt_without_1062.md).
  It is also new after an insert that got 1205, and after a change of the primary key that was rolled back.
- **Cause:** A lock that is already held returns no row, so the insert records no duplicate.
- **Fix:** If the transaction has an empty scan, an insert also reads the keys that it had locked before and has not written.
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
