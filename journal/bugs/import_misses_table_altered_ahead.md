# The import missed a table that the operator had altered ahead

- **Found by:** A model that did not write the code, which read [the fix of misplaced columns](import_misses_misplaced_column.md) and played the operator. No release had the bug.
- **Symptom:** At a stop for one table, the operator also applied a later statement of the backlog that moved a column of another. That table's earlier rows were stored with exchanged values, and the cutover succeeded.
- **Cause:** The checkpoint saved only the columns of the statement's own tables. For the other, the backlog explained the difference from the source.
- **Fix:** It saves the columns of all imported tables. The skip keeps those that have changed, and their next row is checked against them.
- **Cost:** Up to 256 KiB more in the checkpoints of all sources, for the few writes around each schema change.
- **Not covered:** The tables beyond that size, and columns that the operator moves at any other time than between a stop and its skip. The docs forbid that, like other writes, and `--verify` names the rows.
- **Tests:** `TestBinlogEvents/*/others` in `test/migration`, and `TestOtherTablesAreTrackedOnlyIfChanged` in `internal/tool/importer/follow`.
