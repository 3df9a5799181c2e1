# A replica differed in a row that needs two offsets

- **Found by:** The project's own known issues.
- **Symptom:** A generated column that reads `TIMESTAMP`s on both sides of a change to summer time had other values on a MySQL replica, and such a `CHECK` stopped it.
- **Cause:** The replica evaluates a row's rules again at one offset.
- **Fix:** The segment [starts with statements](../replica-time-zones.md#rows-that-need-two-offsets) that turn those rules off on the replica.
- **Cost:** The replica loses the rules, and consumers get up to three more statements for each such table and segment. The segment's header has a new field, from cluster version 5.
- **Test:** `TestReplicaAppliesRowThatNeedsTwoOffsets`.
