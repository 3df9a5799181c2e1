# After a forced forget, rows of surviving partitions stay locked

- **Found by:** A model that did not write the code, losing two of five stores under two-row transactions, and forgetting them with `--force`.
- **Symptom:** 2 of about 65 rows in healthy partitions gave 1213 to reads and writes, also 75 s later.
- **Cause:** Each has a prepared write whose commit record is in a lost partition. Only the controller's `DROP`, `TRUNCATE` and `RENAME` abort such writes.
- **Fix:** None was built. The transaction may have been acknowledged, so an automatic abort would silently undo part of it. The operator needs a command that lists these rows and decides them. Until then, renaming the table aborts them.
- **Test:** `TestRowWhoseCommitRecordIsLost` in `controller`, as a known issue.
