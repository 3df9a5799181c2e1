# The dump of an unwritten table failed beside bulk writes to another

- **Found by:** A model that did not write the code, dumping 300,000 rows beside five sessions that insert 20,000 rows at a time into another table of the group.
- **Symptom:** 9 of 15 dumps got 1213 on a busy machine. No released version has this bug.
- **Cause:** The other table's keys overflowed the log of changes, so the [check of one instant](dump_misses_reverted_transfer.md) needed a snapshot, which those long commits prevented.
- **Fix:** A change check of rows skips the discarded writes of other tables, as a list already did. A check of a secondary index does not, because a build writes entries without rows.
- **Tests:** `TestChangeCheckLosesCursorOnlyByWritesOfItsTable` in `statemachine`, and `TestRetainedValidationOfLargeUnwrittenTable` in `kvclient`.
