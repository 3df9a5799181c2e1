# A store whose address moved back lost the writes of its copy

- **Found by:** A model that did not write the code, by reading the rule for the shared connection. It was shown in the simulation, and on real processes behind a TCP proxy. 088bac11 has it too.
- **Symptom:** A store was paused, and a copy of its disk ran at its address. The copy and a second store acknowledged 30 inserts. Both stopped, the address moved back, and the first process resumed. It formed a quorum with the third store, and all 30 rows were gone for good.
- **Cause:** Only a process that starts recovers. The resumed one had the state of an old disk, but had not started.
- **Fix:** A store reports to a new process of a peer only once that has answered a challenge at the peer's address, and from then on ignores the earlier ones. It tells such a process so, which exits; its next start recovers. The restart marker keeps the last 16 processes of each peer.
- **Failed attempt:** With that list only in memory, a restart of the third store brought the loss back in 6 of 6 seeds.
- **Cost:** One more round trip before a restarted store votes. A copy that runs a binary of cluster version 4 answers no challenge, and so displaces nobody.
- **Tests:** `TestOriginalRecoversWhenItsAddressMovesBack`, `TestOriginalRecoversBesideARestartedPeer`.

A copy that is cut from one peer is harmless, by reading: with three voters it needs the reports of both others before it votes.
