# A replica stopped when it copied a table with a virtual column

- **Found by:** A model that did not write the code, running random pairs of `ALTER TABLE` statements in several time zones beside writers and a MySQL 8.4 replica.
- **Symptom:** `DROP COLUMN fax, ADD KEY (...)` stopped the replica with 3819 at a `CHECK` on a `TIMESTAMP`.
- **Cause:** InnoDB copies the table if such a statement moves or drops a virtual column. The feed did not expect that, and left the rules that depend on the zone in force.
- **Fix:** Adding or dropping a column beside a virtual one counts as a copy. See [time zones of a replica](../replica-time-zones.md).
- **Cost:** The replica loses those rules after more statements.
- **Test:** `TestReplicaCopiesATableWithAVirtualColumn` in `changefeed`.
