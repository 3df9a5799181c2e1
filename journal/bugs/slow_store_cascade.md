# A delay of 3 s became a lasting outage

- **Found by:** A model that did not write the code, with real processes behind links of limited bandwidth.
- **Symptom:** After one zone's delay, up to 12 of 12 stores were slow, and 87% of the reads still failed a minute later.
- **Cause:** Handovers, tunnels, repeated reads and replies to expired requests each added load to the saturated links.
- **Fix:** [Each has a budget](../remedy-budgets.md), which also lists the failed attempts and the costs. In the same run no read fails.
- **Tests:** `TestRecoveryFrom...`, `TestLateFollowersRepeatFewReads`, `capacity_test.go`, `TestCanceledRequestCostsNoBandwidth`, `TestExpiredReadLeavesItsQueue`.
