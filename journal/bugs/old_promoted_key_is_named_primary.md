# A promoted unique key of an older table is named PRIMARY

- **Found by:** It is what remains of [the lost name of a promoted key](promoted_unique_key_loses_name.md), whose entry has the finder and the attempts.
- **Symptom:** In a table created below cluster version 3, a conditional drop of the key by its declared name succeeds and leaves it in place.
- **Cause:** The name was never stored.
- **No fix is possible:** The old router discarded the name before the controller saw it, so the stored definition is that of a declared primary key. No later release can tell which name should drop it, and refusing every unknown name would break conditional drops on all older tables.
- **Test:** `TestPromotedKeyOfEarlierClusterVersionKeepsItsName` in `ddl` has the expected failure.
