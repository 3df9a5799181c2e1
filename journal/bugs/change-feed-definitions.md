# What stopped a MySQL replica

A MySQL 8.4 replica followed a cluster of four stores through about 80 scripts of odd types and definitions, 13 schema changes beside six writers,
batched loads, a restore, ten dumps beside writes and DDL, and 39,000 transactions beside paused and killed nodes, splits, merges and moves.
No row was lost, repeated or wrong. Most faults were where hotsplit accepts more than MySQL.

| Input | Result | Fix |
|---|---|---|
| A JSON key of over 65,535 bytes | No binlog format can hold it, so one `INSERT` stopped all consumers. The error was not 1236, so the replica showed none, and reconnected about 13,000 times in a minute | Routers refuse it with MySQL's 3151. A row that cannot be encoded gives 1236. Cutting the key would have delivered a wrong row |
| `AUTO_INCREMENT` in `PRIMARY KEY (seller, id)` | 1075 on the replica | The feed omits the attribute while no key starts with the column. `SHOW CREATE TABLE` keeps it, because a migration to MySQL must not lose it silently |
| `RENAME COLUMN a TO z, ADD a INT FIRST` | MySQL matches index columns by name in the new order, so it moved the index to the added column | The column first gets a temporary name |
| Partition columns of about 3,072 bytes | MySQL refused `PARTITION BY KEY`, also in a dump | The clause moves to the extension comment |
| A damaged segment header (found by reading) | The binary search failed for consumers that were past it | The next segment's start decides the direction |

A cluster that restarted from copies of all its disks continued its feed after the archive's newer segments, so consumers silently kept rows that it had lost.
A collector now reports the archive's end before it publishes, so the archive is at most one segment ahead of the controller, and a larger distance starts a new epoch.
The loss of exactly one segment looks like a collector that died before its report, and is not detected. Nor is a new epoch whose number the lost history had used for exactly one segment.

`mysqldump --single-transaction` reads `@@gtid_executed` under `FLUSH TABLES WITH READ LOCK`, and that waits for the collector. The slowest write of one client took 323 and 296 ms
during two dumps, and 2 ms with `--set-gtid-purged=OFF`. Releasing the lock once the session has a snapshot would break parallel dumps, whose other
connections take theirs later. Waking the collector at once cut it to 8 to 97 ms in four dumps. The position cannot be known earlier, because the collector numbers the transactions.
The lock itself was needless, since a snapshot's position is exact. Only a client with one connection is known not to rely on it, so the router defers the lock of a client whose
`program_name` is `mysqldump` until its next statement, and drops it if that starts a snapshot. Other clients that ask for a position under the lock still wait for the collector.
