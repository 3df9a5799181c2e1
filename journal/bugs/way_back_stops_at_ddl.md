# The way back of an import stopped at ordinary DDL

- **Found by:** A model that did not write the code, with scripts that made real sources replicas after their cutover. No release had the import.
- **Cause:** The feed's statements assumed a replica that was loaded from a dump of the cluster.

| In the cluster | The source | Fix |
|---|---|---|
| `ADD UNIQUE`, a new foreign key, a change of a key column | 1505 at `REMOVE PARTITIONING`: it has none | `PARTITION BY KEY` precedes the removal |
| `DROP INDEX` of a foreign key's index, after a covering index or a repeated `ADD FOREIGN KEY` | 1091: InnoDB had dropped or replaced the index that it had generated | Those statements rename the index to its own name, which makes it an ordinary one in both servers |
| Dropping a `CHECK`, or a column with one | MariaDB has no `DROP CHECK`, and a column's `CHECK` has no name there | `DROP CONSTRAINT /*M! IF EXISTS */`, unless a key has the same name |

- **Rejected:** A mark on imported tables, which would save the copies. The tables that an operator creates for a skipped statement would lack it.
  `DROP /*!80019 CHECK */`, because a consumer that skips comments would drop a column.
- **Cost:** Every replica copies a table twice, instead of once, when it loses its partitioning. A source's table may gain `PARTITION BY KEY`.
- **Still open:** MariaDB cannot read the row format of `JSON` (`mariadb_replica_stops_at_json`). Text for it alone would change the offsets of a file,
  and other consumers announce MariaDB's capabilities too.
- **Fixed later:** [An index that the source had dropped by itself](way_back_stops_at_missing_index.md).
- **Test:** `TestWayBackFollowsSchemaChanges` in `test/migration`.
