# check can give up beside a drain and a slow store

**Open, without a test.**

- **Found by:** A model that did not write the code, repeating the case of [a removed store](bug-check_reports_removed_store.md) on contended CPUs.
- **Symptom:** 2 of 23 checks of a sound cluster exited 1 with "computed no checksum within 15s". The next check after the first found no problem.
- **Cause:** Not established. One wait for a checksum uses the whole time to settle, so only three attempts are made, and each may meet a move or the slowed store.
