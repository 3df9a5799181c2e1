# mydumper continued outside its snapshot

- **Found by:** A model that did not write the code, with a script that cuts a router's links.
- **Symptom:** It exited with 0 and half of a transfer.
- **Cause:** It ignores the 1213 of its query for generated columns. That error ended the snapshot, and later queries read the newest rows.
- **Fix:** After an error has ended a consistent snapshot, every client's use of a table gets 1213 until it ends the transaction. A [dump's session](../dump-sessions.md) stays failed.
- **Test:** `TestAbortedSnapshotReadsNoNewerRows` in `internal/sql/sqlengine`, and `TestDumpIsExactOrFailsAfterErrorAtEachStatement` in `test/changefeed`.
