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

## Polling

One holder runs at a time, so each of its messages wakes a sleeping thread on an idle virtual CPU. While such locks change hands quickly, the router and
the three stores now poll the network (`busypoll`). Three alternating runs of 4 s, 200 clients, 8 CPUs of an idle machine:

| `for-update`, orders/s | Without | With | MariaDB semi-sync, six runs | Ratio of medians |
|---|---|---|---|---|
| | 655, 684, 714 | 958, 928, 911 | 580 to 685, median 631 | From 1.08 to **1.47** |

The four processes together polled for 11 CPU seconds in each run. The cost is bounded as follows:

| Risk | Bound |
|---|---|
| A sale, or a few contended rows | Only commits that waited for an exclusive lock count, and only above 300 a second in that process. Blind writes and increments never do |
| An idle cluster | No timer runs without such commits. Polling ends at most 200 ms after them |
| One or two CPUs, or such a quota | No polling |
| Shared or busy CPUs | It starts with two idle CPUs, and pauses for 1 to 2 s when less than one is left. Each poll yields the CPU |
| A busy process, as under TPC-C | No polling on more than one Go processor |
| Pacing, splits and the number of processors react to CPU time | A process deducts its own polling. That of other processes on the same CPUs still looks like load |
| The simulation | Only `cmd/hotsplit` starts the poller |

A build without the conditions on idle CPUs and processors still never polled in a step of the `sale`, `varied` and `hot-row` workloads, nor under `decrement` and `cart` checkouts (one run each).
Those conditions kept `for-update` from polling on four CPUs that other work had saturated.

## Distance from the roofline

**`FOR UPDATE`** now takes 1.08 ms for each holder, which is one replicated log write, the order's lock request and three round trips of the client. None can go while a client sees only
committed rows and gets error 1062 at the `INSERT`. The same chain took 0.5 to 0.7 ms on a busy machine, whose CPUs never sleep. The rest is probably the wake-ups that remain:
four of the client, and those of the threads that sync the logs. A seller that is already split still pays two log writes.

**TPC-C** at 64 threads takes 5 ms of CPU time for each transaction, 1.8 ms of it in the router, and uses about 6 of its 8 CPUs. At that cost all eight would give about 44,000 tpmC, which
is MariaDB's rate. So it is at three quarters of its own roofline, and the target of 1.2 also needs a fifth less CPU time at full utilization. Deliveries still run one at a time in each warehouse,
and about a quarter of the clients' time is spent waiting for them, another for a district, and a sixth for commits.

Unsafe builds gave an upper bound for each design. Runs of 12 s on an idle machine, beside a second cluster on other CPUs:

| Build | tpmC | Mean new order, ms | Mean delivery, ms |
|---|---|---|---|
| Unchanged | 32,383, 33,550 | 50, 48 | 344, 380 |
| No pacing | 34,061, 32,104 | 44, 52 | 390, 355 |
| Four Go processors for each process | 33,558, 32,806 | 43, 46 | 392, 387 |
| Both | 33,736, 33,162 | 46, 49 | 390, 354 |
| No pacing, and `item` is not validated, so that a new order makes one log write | 34,513, 34,012 | 33, 38 | 531, 494 |
| The same with four processors | 35,469, 36,035 | 34, 37 | 506, 436 |

The second log write is worth only 4 to 8%: without it, the clients wait for the deliveries instead. The wrong guesses were pacing and the number of processors.

The profile is flat. Of the stores' time, system calls take 18%, point seeks 15%, compactions 11%, scans 12% and the validation of ranges 6%. Of the router's, system calls take 23%, allocation 10%
and the planning of ranges 8%, which is 3% of the total.

Four small changes followed from that profile: a read of up to 256 keys uses the row cache, equal ranges are validated once, a scan does not seek beyond its last hash vector, and range planning allocates less.
**Their effect on the rate is not established.** In one pair of runs on a busy machine, without the third, a stock-level query took 13 ms instead of 21, at the same CPU time for each transaction.
In five of six alternating runs the host withheld 120 to 250 CPU seconds: 22,520, 7,674 and 8,358 tpmC without them, and 9,664 and 21,135 with them, beside MariaDB's 17,488 to 28,576.
The undisturbed run had the changes, and gave 31,244 against 40,131, a ratio of 0.78, with 0.39% aborted. Its `for-update` gave 962 orders/s against 630; the disturbed ones, all with polling, 124 to 948 against 128 to 574.

A scan of one hash vector still seeks to the vector's start before its lower bound, about 2% of the stores' time. Its count of visited keys limits a commit, so old and new stores must agree on it.

| Design, none of them built | Why not |
|---|---|
| Validate `item` without a log write | Not serializable: a reader could see a later price together with the district from before the order |
| The same, with a promise of no writes up to a timestamp, and a commit that fails above it | Serializable, but not strictly. A read that starts after the price change is acknowledged can reach the district's leader before any clock that is above the promise. Each write of `item` would need a barrier |
| Parallel commit, or a prepare when `item` is read | They overlap the two log writes and save no CPU time, so they gain less than the bound above. The first also changes recovery, backups and commit timestamps |
| Read-only transactions at a timestamp | One stock-level query in eight fails, which is 0.6% of all transactions. A plain `BEGIN` does not say that no write follows, so every write would need undo records, at 8% of the stores' CPU time. `READ ONLY` already reads a snapshot |
