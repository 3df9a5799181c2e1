# A dump of the previous release no longer loads

- **Found by:** A model that did not write the code, which loaded dumps of 088bac11 with each definition that is now refused.
- **Symptom:** 11 of 11 failed, among them `CHECK (CASE ... END)`, a grouped view `WITH CHECK OPTION` and a database named `sys`. Conversely, `CREATE TABLE ... LIKE` and `ALTER TABLE ... RENAME TO` accepted an emoji, and stopped a replica.
- **Cause:** The refusals that protect a replica applied to every session, but not to those two statements.
- **Fix:** A session with a dump's header, and the importer, may create such definitions. The feed omits the constraints and defaults that MySQL refuses. Both statements check the name.
- **Failed attempts:** None. Other names in the feed were rejected by reading: row events name their table, and other consumers need the real name.
- **Cost:** A replica [stopped at a name](replica_stops_at_names_from_dump.md) that MySQL refuses.
- **Tests:** `TestReplicaFollowsDumpOfEarlierRelease`, `TestNamesThatMySQLRefusesLoadOnlyWithoutTheFeed`, `TestClusterRefusesTableNamesThatMySQLCannotStore`.
