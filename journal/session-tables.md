# Temporary tables and CREATE TABLE ... SELECT

Both need a table that disappears unless its session does something more, also when the router dies.

| Option | Why not |
|---|---|
| Rows in the router's memory | A second implementation of keys, indexes, constraints and rollback, and no room for a large table |
| Create the table under its name, insert, drop it after an error | Others see it empty. A dead router leaves it half full, and the drop could remove another session's rows |
| An owner in the table's definition | The rename would have to clear it atomically, and a restore too |
| An ordinary table whose name contains a named lock of the session | Chosen. None of the others was built |

The session maps the name in SQL to `#tmp-<lock>-<n>` in `qualifyName`, so every statement works on it. `CREATE TABLE ... SELECT`
fills `#new-<lock>-<n>`, and its rename ends the ownership in the same step. Each second, the controller drops the tables whose lock is
free. Named locks already survive a failover and close the connection before they expire. A scan by the routers would have cost
1,200 calls for each table and round.

- A `#new-` table is listed and in the change feed. A dump that omitted it could not be followed by the feed's rename.
- A temporary table that a transaction drops stays in the catalog until the transaction ends, or its commit would be refused.
- A view never resolves a temporary table: a user could replace a table that the definer's view filters by.
- Backups contain both kinds. After a restore nobody holds their locks, so they are dropped once they are published.
- The plan cache resolves names without the session, so a session with such a table bypasses it.

Each creation and drop is a catalog change that all routers fetch and that makes them plan again. That suits reports, not one table for each request.
