# A unique key that serves as the primary key loses its name

- **Found by:** A model that did not write the code, running Rails migrations against the binary and MySQL 8.4.
- **Symptom:** In a table without a primary key, `remove_index ..., if_exists: true` succeeded and left the `NOT NULL` unique key, so `insert_all` stored 1 of 2 rows. `DROP INDEX` gave 1091. 55885d9 does the same.
- **Cause:** The promotion discarded the name, and the key was shown as `PRIMARY`.
- **Fix:** From cluster version 3 on, the table stores the name. Metadata, dumps, `EXPLAIN` and error 1062 use it, and no other index can have it. Dropping or renaming the key gets 1235.
- **Cost:** One field of the table definition.
- **What remains:** In a table created below version 3 the name is lost, and the key cannot be distinguished from a declared primary key. [A later release](../old-cluster-versions.md) refuses the conditional drop.
- **Rejected:** An error for a conditional drop of an unknown name. 55885d9's router discards the name before the controller sees it: a search of a cluster's files did not find it. The error would therefore apply to every older table with a primary key, and break repeatable migrations there. It would not help Rails either, which reads `SHOW KEYS` and then sends no statement.
- **Tests:** `promoted_key.sql` in `test/conformance`; `promoted_key.txt` in `sqlengine`; `TestNewTableUsesOnlyTheFieldsOfItsClusterVersion`.
