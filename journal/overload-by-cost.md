# Overload by bulk writes, wide commits and a router's CPU

## Problem

The [limits](overload.md) count requests, and start at some hundred of them. Three loads saturate a cluster long before that, or where no limit looks. The aim is, at three times the capacity, a refusal within 100 ms at p99,
90% of the capacity served, and other sellers unharmed. Each figure below is one run on five CPUs of a shared machine.

## Bulk writes

A write from 16 rows or 32 KiB passes one more gate. It costs its bytes plus 256 for each row, and the gate runs 1 MiB for each CPU plus what it has finished in the last 250 ms. That needs no model of indexes, disks or links.
Shedding starts only when a write has waited for almost 1 s, so loaders that are served in time get no error. A few partitions may run one write regardless, so that a stalled one stops no other.

Inserts of 2,000 rows on three one-CPU stores, at three times the rate of 16 closed-loop clients, beside 50 single-row inserts a second:

| | Served/s; capacity before and after the run | 1180 | Refusal p99 | Single rows failed; their median |
|---|---|---|---|---|
| Before | 0.7; 87, 6 | 1,722 | 1.9 s | 599 of 600; 1.9 s |
| The gate, and limiters that ignore bulk writes | 69; 84, 73 | 0 | 0.72 s | 24; 0.38 s |
| Also half the queue while shedding, and a bulk refusal sheds no small write in the router | 65; 86, 68 | 0 | 0.04 s | 0; 0.38 s |

The last row had a window of its own for bulk writes. That took 16 bytes for each partition, which `TestLargeMapIsSmall` refused, so such a refusal now just leaves the window unchanged.
One run of that final form served 73 (capacity 97, 75) without a 1180 or a failed single row, but its refusals took 0.6 s at p99: when the throughput dips, or the shedding lapses, the waiters of that moment are refused late.

## Wide commits

A commit of over 64 rows in more than 8 partitions waits in its router. Those in progress may have 32 unanswered prepares, plus the answers of 250 ms and of the shortest latency. The window opens within a few round trips on healthy stores, and no commit has to time out first.
The wait comes out of the commit's existing timeout and extension. The older throttle stays, because one commit for each of 1,200 routers is still too many.

With 800 connections on 16 routers, 75 inserts succeeded in 45 s before, and none for 11.9 s. Now 333 do, and the longest gap is 2.8 s. From 5 s on, 99% of all answers come within 0.36 s, with the routers and the clients on four busy CPUs. 54 commits still timed out, and one got 1180.

Failed attempts:

- Without the shortest latency, idle stores with slow answers ran one commit at a time, and `TestCommitWindowReopensUnderSteadyLoad` got errors.
- A wait that extended the deadline would have let a commit exceed the promised 2 s.
- A shedding queue that kept one waiter started it with half of its time gone: 276 succeeded, and 16 got 1180.
- The first answers after a failover predicted a long wait, and the whole backlog was refused. A stall now restarts the judgment.

## A router's CPU

The queue can be in the sockets, the poller or Go's scheduler, so the router times a probe through all three. After 1 s of rounds over 150 ms that do not shrink, or a second round of 1 s, and with 256 statements in one, each statement shape gets the same quota for a round, which follows a round of 30 ms [plus what no refusal removes](bugs/router_sheds_nearly_everything.md).
The refusal precedes parsing. A `SELECT` without a table is exempt, since a client may take a failed `SELECT LAST_INSERT_ID()` for a failed `INSERT`.

| Reads of 1 ms at three times the capacity | Median; p99 | Share of the capacity served | Plain reads failed |
|---|---|---|---|
| Before | 2.7 s; 5.3 s | About half | 79% |
| After, two runs | 16 and 13 ms; 99 and 94 ms | 637 and 628 a second, where the runs measured capacities of 561 and 867 | 0 |

Failed attempts:

- Comparing a round only with the previous one shed the backlog of a short burst: a statement costs most in its second round, so the rounds alternate.
- Always waiting for a third long round, and ending at any short one or after 250 ms without a refusal, failed a third of the plain reads in one run of three.
  The price of the earlier start is that a burst with over 1 s of work is shed too. The model's burst was shortened from 1.2 to 0.8 s of work for that reason, and [restored later](bugs/router_sheds_backlog_that_it_can_serve.md).

## Costs

`scripts/measure.sh step-15mib 60000 --hold 8s` on an idle 32-CPU machine, three alternating runs: all held, at 275 to 279 µs a request before and 273 to 275 after.

## What stands in the way

- **The router misses 90%:** it serves 64 to 72% of the capacity of the better runs. Its CPU was 92 to 98% busy, so the refusals and the loss of batching take the rest. A later profile is [with a bug](bugs/router_sheds_backlog_that_it_can_serve.md#what-remains).
- A shape's quota ignores its cost, and does not tell sellers apart.
- Single rows wait about 0.4 s behind admitted bulk writes, which a store applies in order.
- Closed-loop loaders whose inserts would take 1.3 to 1.9 s can now get 1213.
- A tester saw 1180 with many bulk loaders on one seller. Runs of 20 s with 300 and 1,500 of them on three CPUs got only 1213, so that has no test.
- Bulk writes of a transaction with row locks pass only the older gate for locks, which refuses at the timeout.
