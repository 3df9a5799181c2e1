# Repairs, demotions and moves gave one of three zones a majority

- **Found by:** A model that did not write the code, which read every source of a partition's voters after [the bug of new tables](table_created_in_zone_outage.md), and generated faults in the planner's model.
- **Symptom:** One zone alone acknowledged writes, so its loss could lose them. On processes, with six partitions and one zone killed:

  | Replication factor | Partitions with a zone majority, before | After |
  |---|---|---|
  | 5 | 4 | 0 |
  | 5, lowered to 3 | 6 | 0 |
  | 1, raised to 3 | 4 | 0 |

  The model also showed it for the repair or drain of a store whose zone is down, for the learner of a cancelled move, and beside a store that had recently been full. `MOVE PARTITIONS` beside a demoted store did the same.
- **Cause:** A shared zone was only the worst rank of a candidate, so it won whenever no other was up. The demotion of two of five voters left two of three in one zone.
- **Fix:** A repair whose result has a zone majority is planned again with a limit for each zone, and leaves a voter missing while a zone that could supply it is down.
  A demotion keeps one absent voter of five if three would have a zone majority. A manual move replaces the voter of its target's zone.
  Tables, global indexes, restores and imports share `PlaceGroup`, and the pieces of a split inherit their voters.
- **Failed attempts:** Counting a draining voter as the zone's voter would never have ended the drain of a whole zone. The uneven learners after a demotion made the balancer copy to a store that had just returned, which it now never does.
- **Cost:** With five replicas and a zone down, two thirds of the partitions need all three running voters; before, they tolerated one more failure after 10 s.
  No choice among those three has both properties: a quorum without the single voter of one zone is a quorum of the other. A fourth copy would, but a zone's outage is meant to copy nothing.
  A drain waits while the other stores of its zone are down.
- **What remains:** A zone that is dead, drained or full has no store to wait for, so its replicas go to the others.
- **Test:** `zonemajority_test.go` in `internal/control/placement`, and `TestManualMoveBesideADemotedStoreGivesNoZoneAMajority`. `TestAbsentZoneIsNotCopied` expected the three voters, and now forbids them.
