# The demotion of a lost voter waited for a running copy

**Found by** a model that did not write the code, by reading [snapshots-and-merges.md](../snapshots-and-merges.md). The simulation then showed it.

**Symptom.** The lost store stayed a voter until the copy ended. A reboot of another voter in that time needed `store forget`.

**Cause.** A partition has one operator, and cancelling the move would have discarded its copy.

**Fix.** The planner cancels the move, or the scan of a size split. The demotion keeps the other learners, whose copies need no operator, and the repair promotes one of them.

**Safety.** Only the order of existing membership changes differs. A partition in a joint configuration is left alone.

**Not covered.** An aborted merge's unfreeze still comes first: no membership can change while the partition is frozen.

**Test.** `TestDemotionDoesNotWaitForACopy` in the simulation.
