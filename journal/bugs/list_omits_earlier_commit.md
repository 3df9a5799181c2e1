# A list showed a transaction without an earlier one

- **Found by:** A model that did not write the code, reading the documented limits.
- **Symptom:** Beside inserts into several pieces, `ORDER BY id DESC LIMIT 20` or `MAX(id)` could show an order and lack one that was acknowledged before it began.
- **Cause:** The pieces answer round 1 at different times, and the list ignored the rows that entered later. The checkers excused any row that had entered since the list's start.
- **Fix:** Round 2 reads all pieces [at one apply timestamp](../list-snapshots.md), which also has the options, the cost and what remains. `READ ONLY` transactions already read a snapshot from cluster version 4.
- **Tests:** `list_snapshot_test.go` in `txn`. The simulation now requires one instant for the listed and the absent rows, and the benchmark's history checks the order of first writes (`TestListMustShowEarlierWrites`).
