# The time for which a transaction holds a contended lock

## Problem

`SELECT ... FOR UPDATE` on one row ran at 0.64 times the rate of MariaDB with two semi-synchronous replicas, and TPC-C at 0.63.
[An earlier profile](row-locks.md#distance-from-the-roofline) was flat, and blamed CPU time. But the servers left a quarter to a half of their CPUs idle,
and a sync of the log takes 0.1 ms. The statement summaries (`events_statements_summary_by_digest`) showed where the clients waited:

- **Half of all client time was in one statement**, the first `FOR UPDATE` of a delivery. The deliveries of a warehouse run one at a time, each for about 57 ms.
  That caps the whole mix, whatever the CPUs. Two statements with an `IN` list of ten orders took 23 ms of it, in 30 round trips.
- **Pacing.** A store whose CPUs are over 35% busy collects requests for up to 6 ms before a log write, and 1 ms before a confirmation. That suits independent
  requests. The holder of a contended lock pays it twice for a commit in two partitions, and everybody in its queue pays with it.

## Changes

| Change | Mechanism |
|---|---|
| Urgent requests | Once a transaction has an exclusive lock that had a queue, its router marks its reads, locks and writes. A leader also marks a write whose locks have waiters. They end the pacing delay, on the followers too. Increments that share a lock stay paced |
| Ranges in one round trip | An unordered scan of several ranges requests 16 at once. A range counts for validation only when its rows are delivered. A write locks the rows of all 16 in one request. A query that may stop early reads its first range alone, and a locking one or one with a `LIMIT` reads one at a time |
| No split of a serialized seller | The planner split the seller at a few hundred writes a second, which put the order and the stock row in different partitions and doubled the log writes under the lock. Leaders now report their urgent writes. A value whose load is theirs stays whole below 3,000 a second, unless a store is busy |
| Reads of up to 32 keys use the row cache | Only a read of one key did. A new order took a seek for each stock row and each item, and its commit another |

## Measurements

The servers had 8 CPUs of an otherwise idle 32-CPU AMD EPYC machine. One tree was built with and without the four changes, and the builds alternated. MariaDB's TPC-C
ran at the same time on other CPUs, beside both. No checkout failed, and every stock count was exact. go-tpc's consistency check was not part of these runs; it passed after one on 2 warehouses.

| Load | Without | With | MariaDB semi-sync | Ratio of medians | Target |
|---|---|---|---|---|---|
| `for-update`, 200 clients, orders/s | 409, 437, 416 | 677, 664, 708 | 595, 672, 713 | From 0.62 to **1.0** | 1.5 |
| `cart`, 200 clients | 8,002, 8,827, 8,233 | 8,059, 8,443, 8,971 | | | |
| TPC-C, 4 warehouses, 64 threads, tpmC | 26,050, 28,362, 27,747 | 33,028, 33,897, 34,134 | 45,112 to 46,650 | From 0.60 to **0.75** | 1.2 |
| Its aborted transactions | 0.61, 0.67, 0.52% | **1.02, 0.96, 0.84%** | None | | Under 1% |

The rise of the aborts was not analysed. Most aborts in a local run were stock-level queries, whose rows change more often at a higher rate.

Each change by itself was run only once or twice, on four CPUs of a busy machine, where one build varied by a factor of two:

| Build, each with the changes above it | `for-update` | TPC-C, 2 warehouses, 32 threads | Its mean delivery, ms |
|---|---|---|---|
| None | 497; 1,235 when the CPUs were too idle for pacing | 15,234 | 544 |
| Urgent requests | 896 | 20,811 | 490 |
| Ranges in one round trip | | 22,190 | 273 |
| The row cache for several keys | 683, against 658 | Not separable from the noise; seeks of single keys fell from 25 to 13% of the stores' CPU time | |
| No split | 1,401, 2,064 | | |

In the simulation, 80 handoffs on busy stores take 471 ms if the leader ignores urgency and 157 ms otherwise. That test has too few entries to pace a follower, so it does not cover their flag.

## Distance from the roofline

**`FOR UPDATE`** now takes 1.5 ms for each holder, which is one replicated log write, the order's lock request and three round trips of the client. None can go while a client sees only
committed rows and gets error 1062 at the `INSERT`. The same chain took 0.5 to 0.7 ms on the busy machine, so the rest is probably the wake-ups of idle virtual CPUs. Polling while
a lock has a queue would remove them, for a CPU on each node; it was not built. A seller that is already split still pays two log writes.

**TPC-C** is now limited by CPU time, and the profile is flat: compactions take 17% of the stores' time, point seeks 13%, system calls 15% and validation 9%; planning ranges takes 13% of the router's.
A new order still makes two log writes, because it has read `item` in another table group. Validating those reads without a log write is not serializable:
a reader could see a later price together with the district from before the order. Parallel commit would overlap the two writes, but changes recovery, backups and commit timestamps, and was not built.
