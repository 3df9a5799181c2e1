# A full controller or store kept leading

**Found by** a model that did not write the code, with data directories on a tmpfs that it resized.

**Symptom.** A leading controller with under 512 MiB free stopped all DDL and ids. A full store kept refusing writes while a third store was dead.

**Cause.** Only the planner moved leaderships off a full disk. It skips partitions with a dead voter, does not cover the controllers, and runs on the full one.

**Fix.** Nodes report a full disk in their Raft heartbeats, and a full leader hands over by itself to a voter that is not full. A controller that has no such
voter goes on writing below the reserve, because dropping a table or adding a store needs it.

**Tests.** `TestFullLeaderHandsOverBesideAStoppedVoter` in `store`; `TestFullControllerHandsOverOrKeepsServing` in `controller`.
