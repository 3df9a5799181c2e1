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

- **`FOR UPDATE`.** A holder has the lock for three client round trips and until its commit is applied: 4.6 ms. That is two log writes in
  sequence once the planner has split the seller, because the order is then in another partition. MariaDB needs one, 3.0 ms in all. A design
  that never shows an uncommitted row cannot go below one log write, so twice MariaDB's rate is out of its reach.
- **Pipelined.** 1.35 ms for the three client round trips and the order's lock, with no log write. That is the roofline for this client.
- **Two hot rows.** The second is prepared by one transaction at a time: prepare, commit and resolve, 6.3 ms. Prepared decrements that coexist
  would remove that. They are not built: they change the replicated state, and what lists and backups must know of prepared rows.
- **TPC-C.** Every new order reads `item`, another table group, so it is a two-phase commit under its district's lock. With the default
  partitioning, by the whole primary key, a profile showed system calls at 28% of a router and 21% of a store, and range validation at 11% of a
  store; no lock function was above 9%. In the one run whose aborts were attributed, all were stock-level queries, which read 200 stock rows
  without locks. They need row versions.

## Passing a lock on early

The first version gave the lock, and the new row, to the next holder when the commit was proposed, and later already when it began to prepare.
The successor's commit validates the row, so nothing wrong is ever stored. But the chaos test killed a router in its commit, and another
client's `SELECT` had by then returned the row that was never committed. A returned value is an answer, whatever `COMMIT` says later. So this is
now `hotsplit_pipeline_locks`, off by default, although it alone gains 3.4 times.

## Failures on the way

| Symptom | Cause | Found by |
|---|---|---|
| Each `get_or_create` took seconds | The commit without a goroutine did not name its lock owner, so its locks waited for their lease | The Django test |
| Conflicts during a split | An increment or a blind write behind a pipelined commit succeeded before that one was retried | Simulation |
| Conflicts after a move and a split | The children did not know that their parent's leader had just been removed | Simulation |
| Conflicts after a move | A former leader took the locks back for a write that it had delayed | Simulation |
| Waits of 50 s | A holder queued behind an upgrade that waited for it; two upgrades that each waited for the other's increment published no id | Simulation |
| A wait of 50 s after leader changes (seed 420579 at 01cdf53) | An owner held a key and also waited for it, behind a waiter for its lock: imported claims can arrive after their owner has queued again. Its polls renewed the lock, and its router did not know the lock, so it published no wait. Each poll now re-evaluates the owner's position, and only a grant or a renewal extends a lease | Simulation; `TestNoOwnerWaitsForItself` finds it in 37 seeds |
| Deadlocks that InnoDB does not have | An upgrade revoked the increment of any waiting holder, not only of one that waits for it | Simulation |
| 25,000 locks expired in one bulk load | A renewal between a two-phase commit and its resolution took the primary's locks again | `expired_locks_total` |

Two planted bugs each failed 4 seeds of 4: skipping row validation for lock owners, and dropping the locks that a new leader fetches.
