# A lagging import stopped before an ALTER TABLE with a rename

- **Found by:** A model that did not write the code, testing [the check of the column order](import_follows_reordered_columns.md) against real sources. No release had the bug.
- **Symptom:** The backlog had `ALTER TABLE t ADD INDEX (a), RENAME TO old`, and such a statement gave another table the name `t`. Each run stopped with "another position in the cluster".
- **Cause:** `COLUMN`, `INDEX` or `KEY` anywhere in the statement hid the rename of the table.
- **Fix:** Only the word after `RENAME` counts.
- **Test:** `TestLaterStatementsExplainAnotherColumnOrder` in `importer/follow`.
