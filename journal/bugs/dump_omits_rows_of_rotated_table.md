# A dump omitted the rows of a table that was renamed and created again

- **Found by:** A model that did not write the code, running `mariadb-dump` beside `RENAME TABLE orders TO orders_old; CREATE TABLE orders LIKE orders_old`.
- **Symptom:** The dump exited with 0, with an empty `orders` and no `orders_old`: 12 of 12 times.
- **Cause:** The tool lists the tables first. The checks under a lock or a snapshot only asked whether a name still existed, and `SHOW CREATE TABLE` already showed the new table.
- **Fix:** Resolving a name gets 1213 if its table at the start of the lock or the transaction now has another name. A different id alone is not enough:
  after `TRUNCATE`, or `DROP` and `CREATE`, the empty table is a true later state.
- **Cost:** A router whose catalog lags at `START TRANSACTION` can give 1213 for such a rename that ended just before. The retry has the new catalog.
- **Remains:** [Rows that move to a new table](dump_omits_rows_moved_to_new_table.md).
- **Test:** `TestDumpRefusesRotatedTable` and `TestDumpAcceptsEmptiedTableAndUnrelatedChanges` in `sqlengine`.
