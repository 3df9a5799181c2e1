# check fails on a lagging follower

- **Found by:** A model that did not write the code, running `hotsplit check` beside a drain and a slow store.
- **Symptom:** `check` reports "computed no checksum" for a sound cluster.
- **Cause:** `GetChecksum` gives the same empty response if the replica is computing, has not applied the entry, or never will, so `check` relies on a timeout. Each retry uses a new checksum id, so a follower with a constant lag fails all of them. From reading the code, without a test: `startChecksum` drops the error of a failed scan, and `check` then polls the leader for 30 minutes per attempt.
- **Fix:** None yet. A longer timeout only moves the limit. Proposing the same id again is unsafe: a replica that restarted or received a snapshot would compute at the later entry, and cause a false mismatch. `GetChecksum` needs to report which state the replica is in.
- **Test:** `TestCheckComparesALaggingFollower` in `controller`, expected to fail.
