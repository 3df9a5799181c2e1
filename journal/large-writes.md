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
