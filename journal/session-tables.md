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
- Backups contain `#new-` tables. After a restore nobody holds their locks, so they are dropped once they are published.
- The plan cache resolves names without the session, so a session with such a table bypasses it.

Each creation and drop is a catalog change that all routers fetch. That suits reports, not one table for each request.

## The permanent part of the catalog

At first a temporary table was an ordinary table for everything but name resolution. So it failed other sessions' dumps and backups, stalled the feed,
filled the catalog, and went with `DROP DATABASE`.

| Option | Why not |
|---|---|
| A second catalog, which only the owner's router has | Splits, moves, `ALTER`, `AUTO_INCREMENT` and the cleanup all find their tables in the one catalog |
| Compare two catalogs without their temporary tables | A table that is created and dropped between the two is missed, and a snapshot's id needs a number |
| A part of the catalog, with a version of its own | Chosen. None of the others was built |

`catalog.GetPermanentPart` omits the temporary tables and their groups. The controller raises `permanent_version` when that part changes. Snapshots, global locks, backups,
the feed, the plan cache and the size limit use these two. Below cluster version 5 both are the whole catalog, so old and new nodes agree.
The change that raises the version drops the temporary tables from the feed's catalog.

- A backup or a barrier needs the commit record of every prepared write. So a transaction with a permanent write never has its primary in a temporary table.
- A dropped group is kept for the feed while a change that drops it is not archived. A temporary group is in no change, so it goes at once.
- `SHOW TABLEGROUP` and the status still list these groups, because operators must see what takes space.
