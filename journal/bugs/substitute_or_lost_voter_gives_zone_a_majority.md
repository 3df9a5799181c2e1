# A substitute, or the removal of a lost voter, gave one zone a majority

- **Found by:** A model that did not write the code, by reading the [earlier](repair_gives_zone_a_majority.md) [fixes](repair_without_spare_gives_zone_a_majority.md). It was reproduced in the simulation and the planner's model, not on processes.
- **Symptom:** One of three zones acknowledged writes alone, so its loss could lose them.
- **Cause:** The controllers granted a substitution to any learner, also to that of a cancelled move in the zone of the running voter. And a demotion kept an absent voter of five to prevent a zone majority, but never a lost one.
- **Fix:** No such grant is given while three zones can keep replicas, and a voter asks for each of its learners in turn. A lost voter stays as the fourth until it is replaced, or no store that is down could replace it.
- **Cost:** With two of three voters down, such a partition waits for one of them, as it would without that learner. With a lost fourth voter it needs all three others.
- **What remains:** A zone that is dead, drained or full has no store to wait for, so its replicas go to the others.
- **Tests:** `TestLearnerInTheVotersZoneDoesNotSubstitute` in the simulation, and `TestLostVotersOfFiveGiveNoZoneAMajority`.
