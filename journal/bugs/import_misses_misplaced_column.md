# A backlog hid a misplaced column from the import

- **Found by:** A model that did not write the code, by reading [the first fix](import_follows_reordered_columns.md). No release had the bug.
- **Symptom:** The operator's equivalent of a skipped `ADD COLUMN ... AFTER` put the column last, and a later statement moved that column. The rows between the two were stored with exchanged values.
- **Cause:** The only reference was the source's present definition, which says nothing about the earlier position of a column that has been moved, renamed or dropped since.
- **Fix:** Before the importer stops at a statement, its checkpoint saves the columns of that statement's tables. A skip derives the source's new order from them and the statement's tokens, since the cluster may be unable to parse it.
  Later statements update that order until a row of the table is checked against it. If the derived order differs or is unknown, only a present definition that no later statement has disturbed lets the import go on.
- **Unknown orders:** A rename from a table that is not imported, or a skip of a statement that the importer had not reached. With such a backlog the import stops, and the operator confirms the printed order with `--skip-transaction 'ID/order/TABLE'`.
  Without that, a lagging importer could never go on. A derived order cannot be overridden.
- **Rejected:** Checking only the statement's `FIRST` and `AFTER`. That misses an operator who replaces a column by `ADD`, `UPDATE` and `DROP` for a `MODIFY`.
- **Checked once:** Of 644 random `ALTER TABLE` statements with up to three clauses, the derived order equalled MySQL's in all 314 and MariaDB's in 327 of 330. The other three were unknown.
- **Cost:** One more write of the checkpoint for each schema change. With a wrong or unknown order, a second read of the whole backlog.
- **Tests:** `TestBinlogEvents/*/moved` in `test/migration`, and `columntracking_test.go` in `internal/tool/importer/follow`.
