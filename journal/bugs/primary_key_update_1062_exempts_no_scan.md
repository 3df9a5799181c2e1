# Error 1062 of a primary key change exempts no empty scan

- **Found by:** A model that did not write the code, comparing random interleavings before and after the [fix for an ignored 1062](empty_scan_exempt_by_suppressed_1062.md).
- **Symptom:** Under `READ COMMITTED`, a write matches no row, another session inserts a match, and an `UPDATE` of a primary key collides with it. `COMMIT` gets 1213; 55885d9 committed.
- **Cause:** That fix exempts a scan only for inserts, because the changed row's own index entries look like duplicates too.
- **Fix:** The key that the evaluator read last before the error is the collision. If that key is stored, and not the transaction's own write, its row alone is exempt. This covers changes of unique columns too. `IGNORE` exempts nothing.
- **Test:** `TestEmptyScanBeforeInsert` in `sqlengine`.
