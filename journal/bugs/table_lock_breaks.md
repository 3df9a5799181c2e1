# Dump tools ignored the error of a broken table lock

- **Found by:** A model that did not write the code, by reading the manual.
- **Symptom:** A writer breaks a table lock after 1 s. The holder's error did not fail a tool that ignored it. Below cluster version 4, the lock of `mydumper --lock-all-tables` excluded nobody.
- **Cause:** The session accepted later statements.
- **Fix:** The error [fails the tool's session](../dump-sessions.md), and mydumper's later snapshots. Below version 4 its lock is refused. A writer still breaks the lock, and a worker is still matched to it by user and `_pid`.
- **Test:** `TestDumpIsExactOrFailsAfterErrorAtEachStatement` in `test/changefeed`.
