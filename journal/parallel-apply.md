# Applying entries when rows are on disk

## Problem

With 615 partitions on three stores and the table files evicted, write p99 was 6 to 10 s at 7,000 to 10,000 requests/s, while CPUs and disk were idle.
One goroutine applied all partitions and sought one key at a time. The test disk gives 13,000 reads/s at a queue depth of 1 and 94,000 at 64. Point reads
went to the disk on the goroutine of a connection. A run was bounded by the size of its requests, so 3,000 small updates of a 1 MB row built 3 GB of writes.

## Design

1. **Prefetch on arrival.** The leader before it proposes a write, and a follower when it appends it, load the rows into the row cache, which now also holds
   absent keys. A version for each stripe of keys refuses a fill that a write has overtaken, so a prefetch needs no lock and no ordering.
2. **A pool of apply workers.** A partition has at most one worker. It loads what is still missing before it takes any lock.
3. **One rule sizes the pools** for apply, prefetch and point reads: one worker, one more for each 300 µs of backlog up to the CPUs, and one more for each
   disk read in progress. `preadv2` with `RWF_NOWAIT` tells a disk read from a copy out of the page cache.
4. **Control entries exclude each other, and only the writes of the replicas that they touch.** At first they excluded all applying, as with one goroutine. A split then
   waited for a run that read the disk for a unique index, and every later run waited behind the split (`TestSlowEvaluationDelaysNoOtherPartition`).
5. **A run commits after 2 MiB of rows,** and keeps only the last version of each. One entry can update hundreds of large rows, so the applied state can
   also count the writes of the next entry. The replica stays locked until the entry ends, and only a restart sees that state.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A worker hands its queue on whenever it may read Pebble; a new iterator for each 8 keys | A bulk load fell into a stable slow state: 27 workers contended for the block cache, compactions starved, level 0 reached 31 sublevels, and each iterator became costlier. 4.9 GB took 10 minutes, with 445 timeouts. | Workers follow real disk reads, and an iterator serves a whole job. 5.8 GB took 5.4 minutes. The two were not measured apart. |
| Prefetch on arrival at all times | With all data cached, a store on one CPU took 132 µs a write against 103 before. | Only within 100 ms of a disk read. |
| Any read of a table file counts as a disk read | Flushed blocks are read again from the page cache, so prefetching never stopped. | `RWF_NOWAIT` |

Two clusters on the same six busy CPUs, one for each store, 10,000 writes/s: the earlier release took 125 and 126 µs of store CPU for a write, and this code 142 and 147.
The profile attributes about 6 of those 15% to the seeks that the key filter used to save; other changes to the stores were in the same build.

A yield between the attempt from the page cache and the blocking read gave a read p99 of about 8.6 ms in most seconds, against 14 without. Both runs were disturbed by the host, so that
is weak evidence.

## Large rows

1,000 clients send three `UPDATE ... SET n = n + 1` each, with `--memory 256MiB`. One run each.

| Rows of 1 MB | Highest resident memory | Result |
|---|---|---|
| 1 | 109 MiB | All 3,000 applied in 2.1 s |
| 300 | 230 MiB | 379 applied in 3.2 s; the others refused with error 1213. The sum of `n` was 379. |

## Evaluating on the leader alone

Followers would then write rows without reading them. By arithmetic, with the measured 160 µs for a cold seek with its disk read and garbage:

| Mix | Disk reads a request, now | On the leader alone | Store CPU saved, of 560 µs |
|---|---|---|---|
| 20% updates, 50% reads | 1.1 | 0.7 | 64 µs |
| 8% updates, 80% reads | 1.04 | 0.88 | 26 µs |

Against that, an update would ship and log its whole row three times, the disk read would precede replication instead of overlapping with it, and updates of one row
could no longer be pipelined without speculative state. The disk is at a fifth of its limit. It was not built.

## What is left

- A backup's pin needs all replicas of a store between two entries, so it waits for the slowest run. Writes are paused then anyway.
- Splits, merges and membership changes of one store run one at a time, and a partition's writes wait for its own.
- One partition is applied by one worker. A hot one uses more cores only through its prefetch, or after a split.
