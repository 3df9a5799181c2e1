# The way back stopped at an index that the source had dropped by itself

- **Found by:** A model that did not write the code; see [way_back_stops_at_ddl](way_back_stops_at_ddl.md). No release had the import.
- **Cause:** InnoDB drops or replaces the index that it has generated for a foreign key once another covers that, and logs nothing. `SHOW CREATE TABLE` does not mark such an index, so the cluster kept its copy.
- **Fix:** The cutover from a sole source looks at each index with just a foreign key's columns whose name the source lacks. It renames it to the source's equal index, or drops it if another of its kind covers it.
- **Rejected:** Doing that after each followed statement: a lagging importer cannot tell it from a later `DROP INDEX`, at which it would then stop. `IF EXISTS` in the feed, which MySQL lacks.
- **Not covered:** An index that the operator has added only in the cluster, one whose foreign key has been dropped since, and one that only the primary key or an index of the other kind covers.
- **Cost:** One more `SHOW CREATE TABLE` for each table with foreign keys, and those statements, while the applications' writes are paused.
- **Test:** `TestWayBackHasTheIndexesOfTheSource` in `test/migration`. It replaces a test that changed the source after the cutover, which no importer can see. Its last step is expected to fail, at an index whose foreign key has been dropped.
