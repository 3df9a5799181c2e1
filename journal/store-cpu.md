# Store and router CPU

## Problem

The first profile of the order mix (30% orders, 20% updates, 50% point reads) on three stores showed 45% of store CPU in
applying entries, 22% of it in Pebble's memtable skip list, and 16% in system calls. With one CPU for each store and little
load on each, system calls were 46%: a socket write that wakes an idle virtual CPU, and a direct write with its sync, cost
tens of microseconds however little they carry. Read latency failed its gate long before the CPUs were full.

## Changes, each measured alone

"Quiet" is a 32-core virtual machine that ran nothing else, with the two commits alternating three times; all three runs are
given. "8 cores" is three stores, three controllers and a router on the same eight. "12 stores" is twelve stores with one CPU
each and four routers on eight more. "Noisy" is three 8-core virtual machines on busy hosts, one run on each.

| Change | Setting | Before | After |
|---|---|---|---|
| Followers skip duplicate checks that the leader made | Noisy, 14,000 requests/s, store µs/request | 235, 238, 203 | 227, 238, 202 |
| Huge pages for the heap, [since removed](router-cpu.md) | Quiet, 8 cores, 60,000/s (overload), store µs | 63.4, 60.5, 61.4 | 60.9, 59.9, 59.9 |
| | the same, write p50 in ms | 162, 283, 66 | 15, 17, 16 |
| A fixed 4 ms between log writes | Noisy, 5 stores of one CPU, 6,000/s, µs over all servers | 605, 595, 642 | 479, 610, 543 |
| | the same, read p99 in ms | 10.1, 11.0, 16.6 | 6.8, 9.6, 12.8 |
| Up to 1 ms between read confirmations | Quiet, 8 cores, 40,000/s, store µs | 88.7, 84.3, 86.1 | 76.6, 73.0, 73.0 |
| | Quiet, 12 stores, 20,000/s, store µs | 331, 320, 313 | 328, 318, 321 |
| Table files written in 1 ms bursts, memtables of unequal size | Quiet, 8 cores, 38,000/s, read p99 of the worst window in ms | 116, 14.7, 16.9 | 8.7, 10.8, 7.6 |
| | Quiet, 12 stores, a step at 36,000/s, the same for other sellers | 14.6, 17.9, 17.4 | 11.9, 463, 13.4 |
| A router's `GOMAXPROCS` follows its load | Quiet, 12 stores, 40,000/s, router µs | 162, 163, 161 | 113, 112, 113 |
| | Quiet, 8 cores, 42,000/s, router µs | 84.7, 81.9, 80.9 | 79.2, 76.9, 79.0 |

The 463 ms run is a step that overloaded the seller's stores for three seconds before its pieces had moved. We did not find out
whether the slower flush before each ingest contributed.

The interval between log writes is not fixed, because that would add milliseconds to every statement of a single client. It grows
from 0 to 6 ms with the utilization of the store's CPUs, and applies only after a write that carried more than one request.

Two choices were in the first version and were not measured alone: empty appends that only announce a commit are dropped (four
messages for a write instead of eight), and a read asks one follower instead of all.

### Copying a large hot seller

A seller of about 800 MB, on one partition, steps to 35% of 6,000 requests/s on 12 stores of one CPU. Up to eight copies ran at once
on each store. Snapshot reads and writes now share half of a store's CPUs, in 1 ms bursts. One run each, on a busy machine:

| | Hot seller's read p99 | Write p99 | Last move ends after |
|---|---|---|---|
| Unpaced | 274 ms | 344 ms | 8 to 9 s |
| Paced | 48 ms | 87 ms | 11 to 12 s |

We chose the lower latency, although the gates are still missed during the copy and the spread now takes longer than 10 s on stores
this small. A first attempt at this measurement showed nothing, because the preload itself had split the seller.

[Background work](background-work.md) has since replaced the 1 ms bursts, and [huge pages were removed](router-cpu.md).

## Wrong guesses

- **Duplicate checks were the main cost.** They were 18% of a saturated store's profile, but at moderate load the saving is inside
  the noise: a store that has CPU to spare spends it on smaller batches. The change stays because it takes two of three disk reads
  off an insert when the data is not cached; that case was not measured alone.
- **CPU per request predicts the held rate.** The 8-core cluster completes 60,000 requests/s and holds about 38,000. The gate is
  lost to waiting for a CPU behind flushes and the other processes.
- **A 16 MB memtable would search faster.** 225, 233 and 201 µs against 227, 238 and 202.
- **A 200 µs kernel time slice (`sched_setattr`) would cut the waiting.** Read p99 69 ms against 60 ms on a busy machine.
- **`GOMAXPROCS=1` suits a store on one CPU.** It saved 2 to 9% of CPU and raised read p99 by a quarter or more, because a blocked
  sync holds the only processor.
- **A fixed, small `GOMAXPROCS` for the router.** Three processors at 40,000 requests/s saturated, with 500 ms latency.

## What is left

A sparse request costs four messages and their TCP acknowledgements. Raft uses one connection in each direction, so a response
cannot carry the acknowledgement. Sharing one connection between two stores, and sending to the second follower less often, are
the next things to try.

## Cache misses and followers' checks

With 10% lists, finding rows in the row cache took 11% of the stores' CPU time. A random memory access took 400 to 690 ns on that virtual machine, and a lookup has two in
sequence. Lists and apply now touch the buckets and entries of 16 keys first, so their misses overlap. In later profiles of a step, lookups and touches took under 3%.

Validating a transaction's ranges took 5.5%, on all three replicas. The leader's hint about duplicate keys now covers them, for commits that hold row locks: only those prove
that the leader is new enough to report a changed range. Reads that meet a locked replica share one goroutine.

Together, alternating with 0ed710c on three seeds: 334, 322 and 317 µs of store CPU for a request, against 343, 322 and 329. Batches shrink as CPU time is freed,
so that figure hides most of a gain. The same runs' read p99 in the step fell from 1.8, 2.4 and 1.0 s to 1.3, 1.5 and 0.6 s.
