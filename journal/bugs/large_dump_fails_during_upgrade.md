# Before cluster version 3, the dump of a large unwritten table can fail (open)

- **Found by:** A model that did not write the code, dumping 300,000 rows during an upgrade, beside inserts into another table of the group.
- **Symptom:** 14 of 14 dumps got 1213 beside statements of 2,000 or 10,000 rows, and none of 4 beside statements of 20. At cluster version 3 none of 24 did, and at 55885d9 none of 3.
  The rate varies: in two later runs with 2,000 rows, 1 of 6 failed.
- **Cause:** A regression of the [fix for reverted transfers](dump_misses_reverted_transfer.md). Such statements overflow a partition's log of changes, so the store cannot confirm
  that the compared keys are unwritten. After three comparisons they need a snapshot, which needs version 3, or a commit, which takes at most 250,000 keys.
- **Fixed on new stores** by [skipping the writes of other tables](dump_of_unwritten_table_gets_no_snapshot.md). It remains while stores of an earlier release run.
- **Rejected, none of them built:**
  - Accepting equal rows without that confirmation brings back the wrong dump, which is worse than a refusal.
  - Several smaller commits are several instants. One larger commit stops the partitions' writes while it visits every key.
  - Further comparisons only improve the odds.
- **Workaround:** `hotsplit backup` succeeded beside the same inserts, with the old and the new binary, on stores of this release and of 55885d9.
- **Test:** `TestRetainedValidationOfLargeUnwrittenTable` in `kvclient`, expected to fail at version 2 if the store loses its cursors, as an old one does. It requires success otherwise.
