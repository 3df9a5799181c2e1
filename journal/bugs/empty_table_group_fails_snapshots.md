# A table group without tables failed every consistent snapshot

- **Found by:** Chance: the setup of a script for [another suspicion](../leads-sql.md) created a group that it did not use. 088bac11 has it too.
- **Symptom:** After `CREATE TABLEGROUP`, `WITH CONSISTENT SNAPSHOT`, and so each dump, got 1213 after 15 s.
- **Cause:** A group has no partitions until its first table joins. The barrier reported it as uncovered, and the rounds that replace a barrier waited for its route.
- **Fix:** Snapshots, barriers, the binlog position, the check of table locks and the timestamps of upgraded tables omit such groups. One that gets a table meanwhile is like a new group.
- **Test:** `TestDumpBesideTableGroupsWithoutTables` in `test/changefeed`.
