# A table created during a zone's outage had its majority in one zone

- **Found by:** A model that did not write the code, checking a record of requests under random faults. 088bac11 has it too.
- **Symptom:** With one of three zones down, a new table got two voters in one zone. That zone alone acknowledged writes, which its loss then took.
- **Cause:** `PlaceGroup` filled the replica count from the stores that were up.
- **Fix:** If one zone would have a majority, a store of the zone that is down becomes a learner in place of one voter, as for existing partitions.
- **Cost:** Such a table has two copies, and needs both, until the zone returns or is rebuilt.
- **Test:** `TestTableCreatedInAZoneOutageHasNoMajorityInOneZone`, with three and five replicas.
