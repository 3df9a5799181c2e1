# A write with LIMIT on a large table could miss a row

- **Found by:** A model that did not write the code, reading the documented limits.
- **Symptom:** An autocommit `DELETE ... LIMIT 5000` searched over 250,000 keys while other transactions copied one of its rows. The copies
  precede it, since they read that row, but some remained. It gave warning 1105. No row was changed that did not match.
- **Cause:** The commit validated only the chosen rows of so large a search; see [large-writes.md](../large-writes.md).
- **Fix:** The leaders [watch the range](../../docs/transactions.md#large-searches) during the search, and a short range lock covers the time from
  their last report to the commit. No log entry changes its meaning; the watches need cluster version 3.

| Option | Why it was not built |
|---|---|
| Search a snapshot, as large queries do | The write commits later than its snapshot. A copy made in between is still missed, so this gives only snapshot isolation |
| Lock the rows, then search again | A row lock does not stop a plain read. A reader could see a later matching row beside the undeleted ones, which fits no serial order |
| Prepare the write, then search a snapshot | Serializable, but readers of the prepared rows would wait for the whole search, and abort it after 1 s |
| Refuse with 1197 | The last statement of every retention loop would fail, on every attempt |

- **Cost:** Such a statement searches twice, and blocks the other writers of its range for one commit. A batch that reaches its limit without `ORDER BY` pays nothing.
  On 600,000 rows beside four writers, one run each, `ORDER BY ... LIMIT 5000` went from 0.55 to 1.08 s, and the slowest other write from 56 to 169 ms.
- **Test of the fix:** Another model ran 244 such statements beside splits, moves, kills and `ALTER TABLE`; none was wrong, against 24 of 88 before. Two on the same rows deadlock more often (1213).
  It also found [one that never ended](ordered_delete_never_ends_beside_inserts.md).
- **What remains:** A `READ COMMITTED` transaction, which permits this anomaly, and a cluster below version 3 still get the warning.
- **Tests:** `TestLargeWriteIsSerializable` in `sqlengine` forces eight interleavings. `TestWritesOnTableAboveTransactionLimits` had the expected failure, which is now an assertion.
