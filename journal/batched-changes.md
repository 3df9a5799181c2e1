# A purge or backfill as one statement

## Problem

A client had to repeat `DELETE ... LIMIT 5000`. Each repetition searched from the start of the table and used one connection: 3,700 rows/s for a purge and 10,400 for a backfill,
against 15,000 and 22,900 in MySQL. A joined `DELETE` got 1197 with the advice to add a `LIMIT`, which it then refused.

## Options

| Option | Verdict |
|---|---|
| A session variable, as for loads | A pooled connection that kept it would make every later `UPDATE` non-atomic. A prefix affects one statement |
| Stream the matching keys from a snapshot | It can use every index. But the keys arrive in storage order, so all workers would write one partition, and the stores would keep history for the whole purge |
| Spool those keys to disk, sort them and shuffle the batches | Parallel, and the snapshot is short. It needs disk space in proportion to the table, and a sort to remove a join's duplicates |
| Scan a secondary index without a snapshot | A row whose indexed value changes is found twice or never, so `n = n + 1` would be wrong |
| Scan each partition's primary index (chosen) | No snapshot, no disk and constant memory. A key has one position, so a row is found once. Most batches commit in one partition |

Only the last was built. The cost of the choice is that a selective condition on a secondary index still scans its primary key ranges.

Each batch is the original statement with the target's access path replaced by its keys, so indexes, constraints, generated columns and the feed need no code of their own.
The search only narrows: the batch evaluates every condition again. Equalities that a key range normally implies are kept there, because `seller = (SELECT ...)` is no part of the search.
A batch that is too large is halved. One that had no effect is repeated for a minute. One with an unknown outcome stops the statement.

The first version missed a primary key that is generated from an assigned column. An independent test then saw `n = n + 1` applied up to four times. That is now refused too.

## Measured

Twelve stores and one router on 32 CPUs that also compiled and ran tests (load average 100 to 200), rows of about 120 bytes with one local index, one run each:

| Statement | 20,000 rows | 2,000,000 rows |
|---|---|---|
| `BATCH UPDATE` of all rows | 0.26 s | 20 s, 100,000 rows/s |
| `BATCH DELETE` of half, or 59% | 0.28 s | 12 s, 97,000 rows/s |
| `BATCH DELETE` of 1% | 0.05 s | 0.8 s |
| One `DELETE ... LIMIT 5000` with many matches left | | 18,000 rows/s |

The 16 workers were not tuned. While routers serve other statements, batches share the pacing of index builds.
