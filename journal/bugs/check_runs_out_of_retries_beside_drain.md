# check can give up beside a drain and a slow store

**Superseded** by [check fails on a lagging follower](check_fails_on_lagging_follower.md), which has the cause, the fix and the tests, such as `TestCheckComparesALaggingFollower`.

- **Found by:** A model that did not write the code, repeating the case of [a removed store](check_reports_removed_store.md) on contended CPUs.
- **Symptom:** 2 of 23 checks of a sound cluster exited 1 with "computed no checksum within 15s". The next check after the first found no problem.
- **Cause:** Not established at the time. One wait for a checksum uses the whole time to settle, so only three attempts are made, and each may meet a move or the slowed store.
