# A query under WITH CONSISTENT SNAPSHOT shows half of a transfer

- **Found by:** A model that did not write the code, trying the [check of cached rows](bug-consistent_snapshot_returns_cached_row.md) beside increments.
- **Symptom:** After its own decrement of another column, a sum over that row and a second one was 205, not 200: 9 of 9 times, also at 55885d9. `COMMIT` always got 1213.
- **Cause:** The query takes the row from the write, while other increments change it. `RetainCachedReads` skips such rows, and does not revisit one whose write is rolled back.
- **Failed attempt:** Checking those rows whole gave 1213 to a third of the checkouts that read only a price.
- **Not tried:** Taking the exclusive lock when such a query reads the row, or checking only the columns that it reads.
- **Test:** `TestConsistentSnapshotQueryOfAnIncrementedRow` in `sqlengine`, as a known issue.
