# A large write waited at a deposed leader until error 1180

- **Found by:** A model that did not write the code, timing requests on real processes while links were cut. 088bac11 does not have it.
- **Symptom:** A leader was cut from one follower, and 550 ms later from one that had recently been declared dead by mistake. Small writes found the successor after 1.2 s. Writes of 256 KiB or more ended in 1180.
- **Cause:** Such a leader [counts on the late voter](../late-peers.md) for 3.5 s. A large write stayed at its store for as long as that answered pings, even when the router knew a later leader.
- **Fix:** A large write no longer waits once the router knows another leader. From 1.2 s on, it asks the directory for one.
- **Tests:** `TestLargeWriteLeavesADeposedLeader`, `TestSoleLargeWriteLeavesADeposedLeader`.

A router that reaches no controller, and sends the partition only large writes, still learns of the successor too late. They then get 1180 during those 3.5 s.
