# Row locks

## Problem

With validation alone, 200 clients on one stock row ran 35 two-seller carts a second, and 88% of `FOR UPDATE` checkouts failed.
An `INSERT` reported success for a key that another transaction then won, so Django told 158 callers that they had created one of 20 rows.

## Design

Leaders keep first-come queues in memory, and validation at commit stays the only thing that safety rests on.
[docs/transactions.md](../docs/transactions.md#row-locks) has the mechanism. These alternatives were rejected without being built:

| Question | Chosen | Rejected |
|---|---|---|
| Where locks live | One table for each store, by key, so a split moves nothing | In the Raft log: a log write for each lock |
| A new leader | Takes the locks from the other stores, in one round trip | A grace period in which routers reclaim them: every transfer during a sale would delay all orders |
| A hot decrement | A shared lock. The leader sums the pending amounts, and the router evaluates the update at both extremes | An exclusive lock, which costs what `FOR UPDATE` costs below; evaluating all pending updates, which is quadratic |
| Deadlocks | Edge chasing on the renewals | A detector in the controller, which is off the data path; wound-wait, which aborts transactions that are in no cycle |
| Dead routers | A lease for each lock | A lease for each router: one lost release would lock a row for good |

## Measurements

[docs/performance.md](../docs/performance.md#contended-rows) has the current figures, from an idle machine. Those below are of the first
version, before [prepared increments](prepared-increments.md). The overloaded machine flattered two ratios: when it is idle, pipelined locks reach 1.5 and
TPC-C 0.45 and 0.63.

Three stores and one router, against MariaDB with two semi-synchronous replicas, alternately on the same 8 CPUs, three runs of 4 s.
Other work kept the machine's load average at 25 to 75 on 32 CPUs, so the ratios mean more than the rates. No transaction failed.

    hotsplit-peers --systems hotsplit,mariadb-semisync --run 'bin/hotsplit bench checkout --sql 127.0.0.1:$PORT --duration 4s --form FORM'

| Orders/s, 200 clients | hotsplit | MariaDB | Ratio of medians | Target |
|---|---|---|---|---|
| `decrement` | 6,625, 9,144, 8,770 | 402, 410, 546 | 21 | |
| `cart` | 4,808, 6,559, 6,632 | 336, 328, 375 | 20 | 10, and 5,000/s |
| The same, 2,000 clients | 4,917, 7,691, 4,087 | | | |
| `for-update` | 217, 200, 224 | 288, 335, 330 | **0.66** | 2 |
| The same, 2,000 clients | 180, 195, 182 | | | |
| `for-update --pipeline-locks` | 603, 761, 741 | | 2.2 | |
| `cart --other-items 1`: two hot rows | 115, 161, 158 | 311, 348, 314 | **0.5** | |

| TPC-C, 4 warehouses, `scripts/tpcc.sh`, 10 s | hotsplit tpmC | Aborted | MariaDB tpmC | Ratio |
|---|---|---|---|---|
| 8 threads | 10,066, 10,448, 9,360 | 0.5% | 20,276, 15,294, 15,798 | **0.64** |
| 64 threads | 22,411, 23,564, 21,002 | **1.7 to 1.9%** | 31,184, 26,923, 21,446 | **0.83** |

go-tpc's consistency check passed after runs with the default partitioning, in 3 minutes.

### What the check of an INSERT costs an order

One round trip to the leader, with a point read and a prefix seek there. `flash-sale --hot-share 0 --rate 15000`, of which 30% are orders:

| | Default | `--defer-insert-checks` |
|---|---|---|
| Server CPU µs for each request | 278, 364, 323 | 333, 342, 302 |
| Write p50, ms | 12.9, 7.6, 7.0 | 7.0, 6.9, 5.8 |

In the first run the default was slower but cheaper, probably because other work left it less CPU and so larger batches. The other two give
22 µs a request, which is 7%, or 72 µs an order. On 48 machines the write p50 rose from 12 to 16 ms. Statements on 9,000 rows take about
1.6 times as long as without locks, in one run.

## Distance from the roofline

[Later changes](lock-handoff.md) have removed the split, and found that TPC-C was limited by its deliveries before its CPU time.

### FOR UPDATE

One holder runs at a time, so the profile is the time for which it has the lock. These are the reciprocals of median rates on the idle machine.

| Case | ms | The holder waits for |
|---|---|---|
| Default, 2,000 clients | 2.7 | The client's three round trips, the order's lock, and two log writes in sequence |
| The first 0.5 s with 20 clients, before the planner splits the seller | 1.7 | The same with one log write |
| MariaDB | 1.6 | Three round trips and one replicated commit |
| Pipelined | 1.1 | No log write |
| The target | 0.8 | |

So a replicated log write takes 1.0 ms and the rest 0.7 ms. A design that never shows an uncommitted row needs one log write for each holder:
its roofline is 1.7 ms, and the target is below even the log write. The lock is already granted with its row, at the leader, as the commit applies.

The default is 1.6 times the roofline, because a split puts the order in another partition. Two ways to close that were not built:

- **No split while the stores are idle.** The planner cannot tell this sale from one with decrements, which needs the early cut.
- **Parallel commit**, in which a transaction has committed once all its parts are prepared. Recovery would have to ask and fence every part. The
  hot partition would still write twice for each order, so the estimate is 2.0 ms.

The rate falls by 7% from 200 to 2,000 clients. By estimate, half of that is the fast start, which weighs less in a run that takes twice as long to
drain. The 2,000 waiters also poll 5,300 times a second. The carts gain 25 to 45% over the same range, and lose 4 to 5% from their peak at 600 clients.

### TPC-C

At 64 threads the three stores and the router used 5.9 to 6.1 CPUs, or 5 ms for each transaction. MariaDB and its replicas used 5.9, or 3.3 ms. With all
8 CPUs busy, hotsplit would reach about 42,000 tpmC, 0.87 of MariaDB, so it is at 73% of its own roofline and the target needs less CPU.
The profile, from shared CPUs, is flat:

| Node | Share of its CPU time |
|---|---|
| Store | Compaction 26%, apply 16% (a third of it validation), point seeks 15%, system calls 14%, the lock table 2% |
| Router | Statements without a cached plan 34% (a quarter of it parsing), system calls 18%, commit 5% |

At 8 threads latency decides: a new order took 14.7 ms against 8.6. It makes 7 round trips to stores that MariaDB does not need, and two
log writes under its district's lock, because it has read `item`, in another table group. A delivery makes 60, and took 55 ms against 13.

At 64 threads, 44% of the stock-level queries failed, 1.7% of all transactions, because a row had changed by their `COMMIT`. Most had seen
one state: that of their first read. The leader now proves that with each read, from its log of changes, which leaves 0.5%. The first version
missed the first pages of an ordered scan over several partitions, and the independent promise check saw half of a transfer within ten minutes.
Every page is now checked where it is decoded.

## Passing a lock on early

The first version gave the lock, and the new row, to the next holder when the commit was proposed, and later already when it began to prepare.
The successor's commit validates the row, so nothing wrong is ever stored. But the chaos test killed a router in its commit, and another
client's `SELECT` had by then returned the row that was never committed. A returned value is an answer, whatever `COMMIT` says later. So this is
now `hotsplit_pipeline_locks`, off by default, although it alone gains 2.3 times.

## Failures on the way

| Symptom | Cause | Found by |
|---|---|---|
| Each `get_or_create` took seconds | The commit without a goroutine did not name its lock owner, so its locks waited for their lease | The Django test |
| Conflicts during a split | An increment or a blind write behind a pipelined commit succeeded before that one was retried | Simulation |
| Conflicts after a move and a split | The children did not know that their parent's leader had just been removed | Simulation |
| Conflicts after a move | A former leader took the locks back for a write that it had delayed | Simulation |
| Waits of 50 s | A holder queued behind an upgrade that waited for it; two upgrades that each waited for the other's increment published no id | Simulation |
| A wait of 50 s after leader changes (seed 420579 at 01cdf53) | An owner held a key and also waited for it, behind a waiter for its lock: imported claims can arrive after their owner has queued again. Its polls renewed the lock, and its router did not know the lock, so it published no wait. Each poll now re-evaluates the owner's position, and only a grant or a renewal extends a lease | Simulation; `TestNoOwnerWaitsForItself` finds it in 37 seeds |
| A wait of 50 s after lost locks (seeds 2013507 and 2023029 at d0728a7) | Two upgrades each waited for the other's increment. Such a cycle has no victim, because an increment is revoked. But only waiters that had arrived with a lock revoked, and these leaders had queued both as ordinary waiters. Each poll now revokes, at any position in the queue | Simulation, 2 of 10,702 seeds; `lost_upgrade.txt` reproduces it |
| Deadlocks that InnoDB does not have | An upgrade revoked the increment of any waiting holder, not only of one that waits for it | Simulation |
| 25,000 locks expired in one bulk load | A renewal between a two-phase commit and its resolution took the primary's locks again | `expired_locks_total` |

Two planted bugs each failed 4 seeds of 4: skipping row validation for lock owners, and dropping the locks that a new leader fetches.

## The protocol

- **Waiting.** A request stays at the leader for up to 375 ms and is then repeated, which keeps its position. It has no admission slot and no
  goroutine there. A write that meets a lock is refused, and its router joins the queue. Waiting increments and blind writes are granted in groups
  by mode; nothing passes a reader. A scan whose row has left it joins the next row's queue by the time of its first wait.
- **Release.** A commit, or its resolution, releases the locks in its partition when it is applied. The router releases any others. It
  renews locks every 375 ms, those of many transactions in one request, and restores lost ones; the leader drops them after 1.5 s without that.
- **Urgency.** A busy store collects requests before a log write or a confirmation, but not those of a transaction that others wait for.
- **`SKIP LOCKED`.** The router filters and sorts candidates without locks or validation, and locks them in order until the limit is reached.
- **Deadlocks.** After 10 ms, a waiter that holds locks publishes on them whom it waits for. Only ids above the publisher's travel on, so only
  the largest id of a cycle returns to its owner, which rolls back.
- **New leaders.** Before its first write or lock in a term, and after a split or merge, a leader takes the locks of its span from the other
  replicas' stores, and from any that a move has just removed. That takes one round trip, and at most 200 ms.
- **Orders and items.** A router learns which table's rows are inserted after another's under the same key columns. The parent's `INSERT` then
  also locks that key prefix and learns that it is empty.
- **Pipelining.** With `hotsplit_pipeline_locks`, the next holder gets the row that the previous commit will write, if that commit depends only
  on locked rows. The leader proposes such commits in their order, up to 128 at a time, also across a change of leader.
