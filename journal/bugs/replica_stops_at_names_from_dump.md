# A replica stops at names from a dump

- **Found by:** The project's own known issues.
- **Symptom:** A dump of an earlier release may have names that MySQL refuses. It loads, and a MySQL replica stops.
- **Fix for `sys`:** MySQL refuses it only because it has such a database, so the feed creates it with `IF NOT EXISTS`.
- **Open, by reasoning only:** MySQL cannot store a name with an emoji, or a column `db_row_id`. A refusal would break the promise that those dumps load. Other names in the feed would break the consumers that
  follow such tables today, because one feed serves them and the replicas.
- **Tests:** `TestReplicaFollowsDumpOfDatabaseNamedSys`; `TestDumpWithNamesThatMySQLRefusesLoads` is expected to fail.
