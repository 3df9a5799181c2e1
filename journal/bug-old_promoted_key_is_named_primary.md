# A promoted unique key of an older table is named PRIMARY

- **Found by:** It is what remains of [the lost name of a promoted key](bug-promoted_unique_key_loses_name.md), whose entry has the finder and the attempts.
- **Symptom:** In a table created below cluster version 3, a conditional drop of the key by its declared name succeeds and leaves it in place.
- **Cause:** The name was never stored.
- **Open:** The key cannot be distinguished from a declared primary key.
- **Test:** `TestPromotedKeyOfEarlierClusterVersionKeepsItsName` in `ddl` has the expected failure.
