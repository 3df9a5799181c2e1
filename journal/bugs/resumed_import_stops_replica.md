# A resumed import stopped a MySQL replica with 1062

- **Found by:** A model that did not write the code, with a script against real servers. No release had the bug.
- **Cause:** Each file of corrections is a transaction of the feed, so the row that takes a unique value could precede the one that gives it up.
- **Fix:** While the feed is on, a table in which a row has given up a unique value is copied again.
- **Rejected:** Deleting all changed keys first. A delayed copy of a deletion could then follow the put, and lose the row.
- **Cost:** Such a table's copy starts over. With the feed off, as the manual advises, nothing changes.
- **Test:** `TestReleasesUniqueValue` in `importer/follow` has the rule. Only the finder's script has run it against a replica.
