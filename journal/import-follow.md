# Following a MySQL binlog, verifying, and the cutover

## Problem

After the copy, a source keeps changing. Its transactions must arrive whole, in each row's order, exactly once across any kill, at 60,000 a second.
Unique keys and foreign keys tie rows together, and the binlog omits the rows that a foreign key's action changes.

## How to apply

| Option | Result |
|---|---|
| SQL through a router, 5,000 rows a transaction, one session | 65,000 inserts/s, but 38,000 `REPLACE`s, 39,000 upserts and 42,000 deletes a second (one run, the whole cluster on 4 shared CPUs). Half of that time was the statement, in series with the commit |
| Parallel lanes by conflicting keys | Not built. It needs conflict keys for every unique and foreign key, a bitmap of applied transactions in each commit, and it shows states that the source never had |
| **One transaction at a time through `txn`, with the net changes of many source transactions** | Chosen. The cluster always has a state of the source, so no key needs a dependency analysis, and the position is one row |

A batch grows while the previous one commits, up to 3 MiB. Parsing, conversion and the commit run in three goroutines, and each source has its own.
Deletes go before writes, which lets rows exchange unique values. A change with a referential action ends the netting, and runs in order with the cluster's foreign keys on.

`go test ./test/migration -run xxx -bench CatchUp -benchtime 1x -count 3 -transactions 200000`, with MariaDB, three stores and the importer on one 32-CPU EPYC machine,
ahead of other work in priority. The time includes the start of the process.

| Half of the transactions update an order; the others insert | Transactions/s, three runs | `--verify` |
|---|---|---|
| An order | 105,100; 104,500; 93,400 | 1.0 s for 100,000 rows |
| An order and two items | 56,800; 61,200; 60,900 | 1.7 s for 300,000 |
| The same, with a unique global index and a foreign key | 41,100; 46,500; 52,300 | 3.0 to 3.7 s |

The last misses the target of 60,000, and the second does in one run. With 400,000 transactions, the second reached 72,500 in one run.

The last workload first ran at 6,100 transactions/s on 4 shared CPUs. A batch of 5,400 spent 770 ms in `Mutate` and 65 ms in `Commit`: `Mutate` prefetches the entries of
unique global indexes for each run of one table, and orders alternate with items. Sorting the writes by table removed that. The first benchmark had no unique key, and hid it.

What limits it now: with one row in a transaction, batches stay near 1,200 transactions and commit in 8 ms, so the source's dump thread or the parser is the limit.
With items, batches fill: 7,280 transactions took 30 ms to read and buffer and 70 ms to commit, in series. Blind writes would save the reads and their validation, and
would let the next batch be built during a commit, for at most about 1.4 times the rate. They need a conditional write of the position, and were not built.

## Exactly once

Each batch reads and rewrites the checkpoint row, which has an owner and a version. Every error has one recovery: rewrite that row, and read the binlog again from it.
Once the rewrite has committed, no earlier batch can, so error 1180 needs no case of its own, and neither does a paused importer. The newest importer wins;
a lease would have made a restart wait.

A permanent error halves the batch until one transaction remains. So everything before it is applied, and the message can name it.

A transaction above the cluster's limits stops the import. With `--split-transaction` it is applied in parts, and the checkpoint counts its rows.
XA rows wait in memory for their commit; the checkpoint has the position of each prepare, and a restarted importer reads that one transaction again.

**Positions.** GTIDs alone miss a reset once the source has passed the old numbers again, and offsets alone miss it once the file has grown again.
So the same server is read by offset, and a file that is younger than the position is refused. GTIDs take over after a purge or on another server.
MySQL serves a reader that has transactions of another server which it lacks, so the importer waits until the source has all of them.
A new copy deletes the checkpoints: an equal start position does not identify the copy, and a repeated rehearsal on an idle source inherited the earlier cutover.

## Schema changes

DDL cannot commit with the checkpoint. The checkpoint first records a digest of the statement's tables; after a crash, another digest means that the statement has run.
A paused importer could still repeat a `TRUNCATE` after its successor had applied rows. So ownership is checked between planning and sending, and the request names the old table's id.
With several sources, each waits at the statement for the others.

The wrong guess was that a statement means the same in both systems if both accept it. A differential test of 91 cases on both servers found ten silent differences:
`sql_mode`, the client's character set, `time_zone`, `explicit_defaults_for_timestamp`, MariaDB's executable comments and its `JSON`, MySQL's ignored inline `REFERENCES`,
foreign keys in MyISAM or to a parent that is not imported, and names that differ only in case. Each is now translated or stops the import.
The checks of case and engine see the source's present tables, not those at the statement.

A run of 120 importers that were killed, paused or replaced, beside restarts of nodes, orders and 300 schema changes, ended with equal tables and indexes (once).

## Which tables the import owns

Three bugs lost data because a table counted as imported by its name.

| Option | Result |
|---|---|
| A mark in the catalog's table | Survives a restore, but `TRUNCATE`, `LIKE` and old controllers would each need a rule for it |
| **Names and ids in the checkpoint, and the cluster's id in the key of the copy's state** | Chosen. It commits with the position, so it is exact at each statement. A restored cluster must copy again |

The operator's equivalent of a skipped statement precedes that statement's position, so a check at the start would refuse it. Each name is checked at its use,
and all of them when the source is idle and at the cutover. A skipped statement adopts the tables that it names.

Translating DDL will stay incomplete, so the cutover and `--verify` also compare each source's `SHOW CREATE TABLE` with the cluster's definition. The texts of expressions are not compared,
because each server prints them differently. 15 tables of many types and 22 further statements on both servers gave two false differences, both corrected: the six digits of a `FLOAT` default, and a repeated `json_valid`.

## Verification

| Option | Result |
|---|---|
| A checksum for each range | The two sides order keys differently, and under writes nearly every range differs |
| Snapshots at one position | Needs a lock at the source, and a pause of the importer, for each range |
| Repeat until a row agrees | A hot row never does |
| **Compare ranges, then check the suspects against the binlog** | Chosen. A suspect that the binlog has changed since the checkpoint must equal one of those versions |

The first version counted a source as not followed after 10 s without progress, which is also what an index build looks like. It now waits for the importer without a limit, unless none has ever run.

Actions of foreign keys are not among those versions, so a row must differ three times. A second pass looks up the cluster's keys in the sources.

## Cutover

The first test ran `SET GLOBAL super_read_only = ON` under traffic, and had 51.7 s without writes. That matches `innodb_lock_wait_timeout`: the statement waits for one that waits for a row lock,
whose holder's next statement waits behind it. The steps now pause the applications first and set `lock_wait_timeout`; the test then had 1.6 s, of which 1 s proves that the binlog has stopped.

Counters are raised before each batch, so they are safe whenever the import stops, and at the cutover to the sources' own. The cutover marks the checkpoints,
because on the way back the source's binlog has the cluster's own writes.

## Not done

The importer is not in the deterministic simulation. Tables without a key cannot be followed.
A `RENAME TABLE` of several tables stops the import, because the cluster has no atomic one.
