# Update or create gets 1213 if the duplicate changes

- **Found by:** A model that did not write the code, comparing random `READ COMMITTED` transactions with replays in MySQL 8.4.
- **Symptom:** 6 of 4,000 concurrent transactions got 1213, and none at 55885d9. No row was wrong. With a local index, an `ALTER TABLE` between the scan and the insert has the same effect.
- **Cause:** An empty scan that error 1062 has outdated expects the duplicate's value at that time. The insert locks only the index entry, so the row can change.
- **Fix:** After a conflict the commit reads the duplicates again, and is repeated if a check now expects another digest. Any other row in the range still fails it.
- **Rejected:** Dropping the check would let other rows enter the range unnoticed. Locking the row adds a wait to a failing insert. Excluding its key from the range misses an index entry that moves.
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
