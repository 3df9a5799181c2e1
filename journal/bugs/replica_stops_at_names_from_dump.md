# A replica stops at names from a dump

- **Found by:** The project's own known issues.
- **Symptom:** A dump of an earlier release may have names that MySQL refuses. It loads, and a MySQL replica stops.
- **Fix for `sys`:** MySQL refuses it only because it has such a database, so the feed creates it with `IF NOT EXISTS`.
- **Fix for the others:** MySQL cannot store a name with an emoji, or a column `db_row_id`. While the feed is on, or the controller cannot confirm that it is off, SQL refuses them in a dump too.
  That includes `CREATE TABLE ... LIKE`, and columns of a view that MySQL would make equal by replacing an emoji with `?`. A replica that starts later needs a dump, which MySQL refuses with an error.
- **Rejected, by reasoning:** Other names in the feed would break the consumers that follow such tables today, because one feed serves them and the replicas.
- **Cost:** Such a dump of an earlier release loads only while the archive is off.
- **Open** as `replica_stops_at_restored_names`: `restore` and `import` do not refuse them. The recovery of a cluster must not fail for the sake of a replica that it may not have.
- **Tests:** `TestReplicaFollowsDumpOfDatabaseNamedSys`, `TestNamesThatMySQLRefusesLoadOnlyWithoutTheFeed`.
