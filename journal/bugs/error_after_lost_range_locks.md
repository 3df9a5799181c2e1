# A large write could return an error of two states

- **Found by:** A model that did not write the code, reading the [validation shortcuts](../validation-shortcuts.md). It was shown in `kvclient`, not on real processes.
- **Symptom:** A write with `LIMIT` had range locks, and another transaction aborted them. That transaction inserted a row into the range, and the key to which
  the write moves its chosen row. The write got 1062, although before that transaction the key was free, and after it another row could have been chosen.
- **Cause:** Only a commit proves that the range locks have lasted, and an error of a prepare was returned without one.
- **Fix:** The router discards what it has prepared, and commits nothing under the same id. If that fails, the statement is repeated.
- **Rejected:** Turning every such error into a conflict would hide those that only the stores can find. An empty prepare would miss an abort record that has expired.
- **Cost:** One more log entry for a statement that fails in this way. No release had the watches.
- **Test:** `TestCommitUnderRangeLocks`.
