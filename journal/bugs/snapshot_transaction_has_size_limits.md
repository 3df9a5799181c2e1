# Snapshot transactions failed after many reads by key

- **Found by:** A model that did not write the code, testing the documented absence of a limit (`snapshot_transaction_hits_memory_limit`, `read_only_transaction_gets_1197`).
- **Symptom:** 3170 after 2.2 million reads, or 164,000 with `--memory 256MiB`. A `READ ONLY` transaction got 1197 at its next table after 200,000.
- **Cause:** Reads past 16 MiB were not recorded, but still charged. Without their records, the snapshot could not be widened.
- **Fix:** Only recorded reads are charged, and a transaction that has only read its snapshot discards them above half of the router's memory. To widen a snapshot without them, it compares digests of all its rows.
- **Cost:** That comparison scans the snapshot's keys twice at the stores, and gives 1213 also for a changed row that was not read. [It is now a fallback](large_read_only_checks_unread_rows.md). A transaction that has discarded its reads cannot commit a write.
- **Test:** `TestSnapshotTransactions/size`.
