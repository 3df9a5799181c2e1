# Before cluster version 3, the dump of an unwritten table failed (partly fixed)

- **Found by:** A model that did not write the code, dumping 300,000 rows during an upgrade, beside inserts into another table of the group.
- **Symptom:** 14 of 14 dumps got 1213, with stores of 55885d9, and with new stores and one old router. No released version has this bug.
- **Cause:** The other table's keys overflowed the log of changes that the [check of one instant](dump_misses_reverted_transfer.md) needs.
- **Fix:** New stores [skip the writes of other tables](dump_of_unwritten_table_gets_no_snapshot.md).
- **Open:** With old stores it remains, as the known issue [`large_dump_fails_during_upgrade`](large_dump_fails_during_upgrade.md).
- **Test:** `TestRetainedValidationOfLargeUnwrittenTable` in `kvclient`.
