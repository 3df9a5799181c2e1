# Lock waiters stopped their router's requests after a transfer

- **Found by:** A model that did not write the code, recording the order of lock grants.
- **Symptom:** For up to 375 ms after a leader transfer, a router with waiters sent the partition nothing, so another router's session got a lock first.
- **Cause:** A poll's time in the leader's queue counted as a round trip, and so as [congestion](../retry-congestion.md).
- **Fix:** The poll's timeout is deducted. The order held in 15 of 15 rounds.
- **Test:** `TestLongLockPollDoesNotPaceItsPartition`.
