# A controller that no store or no router could reach kept leading

**Found by** a model that did not write the code, by reading. The simulation then showed it.

**Symptom.** Schema changes, new ids and repairs waited for the whole cut, although two controllers were reachable.

**Cause.** Only the controllers' own links decided who leads, and followers referred every node back to the leader.

**Fix.** Each controller counts the periodic requests of stores and of routers, and reports both counts in its answer to the leader's probe. If a voter's count has risen in four
probes while the leader's has not, the leader transfers its leadership to that voter. Silence alone changes nothing.

**Safety.** It is an ordinary Raft transfer, with the same members.

**Not covered.** A leader that some stores or routers still reach keeps leading. The others count as down.

**Tests.** `TestControllerThatNoStoreReachesHandsOver`, `TestControllerThatNoRouterReachesHandsOver` and `TestControllerKeepsLeadingWhileAllOtherNodesAreDown` in the simulation.
