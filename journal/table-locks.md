# Table locks

## Problem

`LOCK TABLES ... READ` blocked nobody, so `mydumper --lock-all-tables` exited with 0 and a payment without its order. `FLUSH TABLES WITH READ LOCK`, its default,
was refused. A lock as in MySQL would let one careless dump stop a sale. The goal: a lock excludes all writers or gives its holder an error, and delays a write for at most 1 s.

## Where the lock lives

| Option | Verdict |
|---|---|
| A table version that names the holder | Aborts the table's open transactions twice for each lock, and breaking it puts the controller on the write path. Not built |
| The barrier's pause, validated at `UNLOCK TABLES` | Costs one message for each store. But it stops all tables and the holder's own writes, is lost with a leader, and needs a second mechanism for conflicting locks. Not built |
| A replicated record in each partition, which a write marks as broken in its own log entry | Chosen. The log orders lock and write, so leader changes and moves need no code, and no clock decides. Splits copy it; a merge breaks it unless both sides have it. Without a lock, apply loops over an empty slice |

The router measures the wait, from its first refusal by that lock. A wait for each commit would repeat in every partition and every retried transaction.
Acquiring waits for prepared writes, because their primary may be in a table that is not locked.

## The holder's error is not enough

The first version only failed the holder. mydumper 0.10 with `-B` sends nothing on that connection after its workers have started, except an `UNLOCK TABLES` whose result it ignores.

| Option | Verdict |
|---|---|
| Workers read at the lock's timestamp | Always succeeds, but an unrelated snapshot would silently miss acknowledged writes |
| Fail every snapshot while a broken lock exists | One forgotten session would fail all reports |
| Fail the snapshots of the holder's user and client process (`_pid`) | Built first. Tests that share a process and a cluster failed each other's snapshots of unrelated tables, as an application's threads would |
| Fail only their reads of the broken table groups | Chosen. The lock is published in the first partition of each group, so any router finds it. It costs each `WITH CONSISTENT SNAPSHOT` one read for each table group |

A dead router's publication expires after a minute. A worker that starts later is unprotected, as in MySQL once the lock's connection is lost.

That left a worker with another user or `_pid` unprotected. From cluster version 5, a broken lock therefore fails every new snapshot's reads of its table groups,
unless its holder is mysqldump; see [the bug](bugs/table_lock_misses_other_processes.md).

## `WRITE` locks stay refused outside dumps

For some minutes every `WRITE` lock was accepted. The script of an earlier bug then failed: an application takes that lock as a mutex, also for work outside the database,
and learns of a break only at its next statement. Failing the other writers instead would let one forgotten session stop a sale. So the lock still gets 1235, except after a dump's header.

## Measured

One run on four shared CPUs: three stores, 10 partitions, the peak of a sale of 3,000 requests/s. Six of six dumps by mydumper with four threads, three of them with
`--lock-all-tables`, wrote 15 to 18 MB in 0.5 to 0.9 s, and had the same orders in both tables. The longest request in their seconds took 229 to 352 ms, and none failed.

That run waited 900 ms. Beside 18 writers of three hot rows, the slowest transaction then took 1.01 s, so the wait became 800 ms, and the slowest 0.86 s. None failed.
A dump of 176,000 rows loaded in 2.1 s with and without its `WRITE` lock, twice each.

| Partitions, idle; range of three runs | `LOCK TABLES` | A worker's snapshot | `UNLOCK TABLES` |
|---|---|---|---|
| 16 | 2 to 4 ms | 4 to 20 ms | 2 to 3 ms |
| 1,000 | 34 to 38 ms | 6 to 14 ms | 33 to 46 ms |
| 8,000 | 571 to 588 ms | 90 to 135 ms | 594 to 640 ms |

## Dumps without a lock

That cost grows with the partitions, so with several thousand, a parallel dump beside writes fails.

| Option | Verdict |
|---|---|
| A session variable with a wall time, as `AS OF` | It needs `history-retention` and correct clocks, and has no catalog of that time to list the tables |
| mydumper's `--tidb-snapshot` | It applies only if the server's version names TiDB |
| The global lock takes a snapshot, which the snapshots of its client process then read | It would need no option. But another thread of that process would silently miss acknowledged writes, as above |
| One session exports its snapshot's timestamp and catalog version, and others import them, as in PostgreSQL | Chosen. mydumper sets the variable through the client library's `init-command` |

An import costs one message to each store and no pause, whatever the number of partitions. Routers keep no old catalogs, so it fails if the catalog has changed since the export. A worker that has started is unaffected.
The id ends with a checksum, because any earlier timestamp within the history would give a valid but different snapshot.

With 8,000 partitions and 1,000 requests/s, all on four shared CPUs, two dumps by 16 threads took 1.9 and 7.3 s, and had the snapshot's row counts in both tables. A third with the default lock failed after 8.3 s.

A router that had no cached route at first knew no store that could raise its clock, and refused the import after a second. The test found that only when it ran alone. `AS OF` shared the code.
