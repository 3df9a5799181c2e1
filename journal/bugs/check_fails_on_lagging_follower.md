# check fails on a lagging follower

- **Found by:** A model that did not write the code, running `hotsplit check` beside a drain and a slow store.
- **Symptom:** `check` reported "computed no checksum" for a sound cluster.
- **Cause:** `GetChecksum` gave the same empty response if the replica was computing, had not applied the entry, or never would, so `check` relied on a timeout. Each retry uses a new checksum id, so a follower with a constant lag failed all of them. `startChecksum` also dropped the error of a failed scan, after which `check` would poll the leader silently for 30 minutes per attempt.
- **Fix:** The leader returns the index of the checksum's entry, and with it a replica reports one of five states. `check` waits while the applied index or the count of scanned keys rises; both have an end. It retries a failed or missed checksum at once, reports a replica without progress after 2 minutes, and prints every 10 s what it waits for. The log entry is unchanged.
- **Rejected:** A longer timeout only moves the limit. Proposing the same id again is unsafe: a replica that restarted or received a snapshot would compute at the later entry, and cause a false mismatch. Taking the index from the leader's `GetChecksum` leaves it unknown if the leader restarts before that call.
- **Cost:** Two new fields in the admin protocol. A stalled follower is reported after 135 s instead of 45 s, for eight partitions at a time. If the leader or the follower runs an earlier release, the old timeouts apply, and the message says so.
- **Tests:** `TestCheckComparesALaggingFollower` and `TestCheckReportsAStalledFollowerAfterOneWait` in `controller`, `TestFetchChecksumWaitsOnlyForProgress` in `check`, and `TestGetChecksumReports*` in `store`.
