# A repair without a suitable spare store gave a zone a majority

- **Found by:** A model that did not write the code, which tested [the earlier fix](repair_gives_zone_a_majority.md) on processes with a second failure in a zone's outage.
- **Symptom:** With five replicas on six stores, one zone down and one more store dead, 2 of 12 partitions had two of three voters in one zone.
  The planner's model showed the same for a factor that is raised to five beside a zone with one running store.
- **Cause:** If no placement without a zone majority was found, the repair used the one with it, and so demoted the voter that the demotion had kept.
- **Fix:** Such a repair waits while a store that could supply a voter is down and expected to return.
- **Cost:** Those partitions need all three running voters until the zone returns, is dead or is drained.
- **What remains:** With five replicas and a zone down, the loss of a further store leaves two of four voters. Those partitions wait for the zone, or until [both missing voters are forgotten](two_lost_disks_of_four_voters.md).
- **Test:** `TestRepairWithoutASpareInTheSmallerZoneAwaitsTheAbsentZone`. The model's minimum of voters now follows the current factor again, except for partitions that still have the earlier one.
