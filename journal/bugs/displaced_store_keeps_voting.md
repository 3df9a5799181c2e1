# A store keeps voting after its address has moved to a copy

**Found by** a model that did not write the code, by reading the rule for the shared connection, and shown on real processes behind a TCP proxy. No release had the bug.

**Symptom.** Store 1 was started from a snapshot of its disk, and its address was moved there while the old process kept running. With the copy and a second store paused,
30 of 30 inserts were acknowledged. All were missing after the old process and the third store had stopped.

**Cause.** A peer sent on the connection that a store had dialed if that store's batch [echoed any timestamp](clone_votes_through_shared_connection.md). The old process had received one earlier, so one replica acknowledged from two disks.

**Fix.** A peer uses that connection only after the process has answered a challenge that was sent to the store's address. A batch of any other process of that store requires a new challenge.
It costs one round trip on the other connection after each restart.

**Test.** `TestOriginalReceivesNoRaftMessagesAfterItsAddressMoves` in the simulation.
