# Retention, copies and tables without a key

## DELETE ... LIMIT

On 2,000,000 orders, `DELETE ... WHERE created_at < ? LIMIT 5000` gave 1197: the commit validates a scan by repeating it in the Raft
apply loop, so scans are limited to 250,000 keys. Only the chosen option was built.

| Option | Outcome |
|---|---|
| Validate only the deleted rows | Chosen. Serializable if the limit is reached without `ORDER BY`, because any matching rows are a correct choice |
| The same, and refuse the other cases | The last statement of every retention loop would fail |
| Prepare the deletes, then ask each partition's change log | The log holds 64 KiB, less than a busy partition writes during the scan |
| Prepare a range lock, then scan | Blocks the table's writers for the scan, and they abort a lock after 1 s |

So the other cases can miss a row that begins to match during the statement, as under MySQL's `READ COMMITTED`. They give a warning, and a
serializable transaction refuses them. A lock that blocks only writes which match the filter would close the gap; it is not built.

## INSERT ... SELECT

An atomic copy of any size needs a snapshot of the source and staged writes at the stores. Neither exists, so batches are opt-in. They have
their own variable: a session that sets `hotsplit_load_batch_rows` must not lose the atomicity of another statement.

## Tables without a primary key

The hidden key is a random UUID in a last column, filled by an ordinary default. A hidden `AUTO_INCREMENT` would be 8 bytes shorter, but a table has
only one counter, and it would change `LAST_INSERT_ID()`.

## Size estimates

Partitions report bytes, but not by table. A counter for each table would cost every write and every split. Instead the router samples pages, and only
when a statement evaluates such a column for a row that has passed its other conditions: ORMs read `information_schema.tables` at every start.

## Watches

A commit cannot repeat a search of over 250,000 keys. An autocommit [write with a `LIMIT`](../docs/sql.md#writes-of-a-large-table) that depends on one does this instead:

1. It starts a watch on each partition: the replica collects the keys of the written rows that match the condition. The router fetches them every 200 ms.
2. It searches again, locks the chosen rows, and merges in those that the watches report. If it has as many as its limit, the watches from then on leave out the rows
   that sort after them. They compare the columns of `ORDER BY` up to the first expression, `ENUM` or `JSON` column.
3. It prepares a lock on the whole range, reads the watches a last time, and commits under the same transaction id.

A watch is in memory. If a split, a merge, a new leader or 1 MiB of unfetched keys ends it, that partition is searched again, without the lock.
A writer that the lock has blocked for 1 s aborts the attempt, which the router repeats.
