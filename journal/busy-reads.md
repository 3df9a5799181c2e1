# Reads on busy stores

## Problem

A step held 60,000 requests/s, with the routers at 7.8 of their 10 CPUs, so they looked like the next limit. On an idle machine with 32 virtual AMD EPYC CPUs, they were not:

| Requests/s, one run each | Busy share of the CPUs: generator, routers, stores | Router + store µs a request | Read p50, p99 of the worst window, ms |
|---|---|---|---|
| 75,000 | 58%, 86%, 69 to 92% | 112 + 121 | 2.5, 7.9 |
| 85,000 | 64%, 90%, 73 to 92% | 102 + 111 | 3.7, 12.3 |
| 100,000, with two processors a router, Reno and huge pages | 67%, 77%, 64 to 87% | 76 + 92 | 3.6, 10.4 |

Every process batches more as it gets busier, so utilization hardly rises with the rate. What rises is the wait for a CPU at each step of a read: router, leader, follower, leader, router.

## Method

Runs of one build differed by more than most options. So a temporary build read 15 settings from shared memory, and a script drew each of them at random in every second of a sale at
80,000 requests/s. Three runs gave 255 seconds, and a robust regression gave each setting's own effect. The median second had a read p50 of 2.7 ms and a p99 of 9.1.
The standard error is about 2% for latencies and 0.5% for CPU time. The method overrates a setting that only defers work to other seconds.

| Change, in % | Read p50 | Read p99 | Write p99 | Router CPU | Store CPU | Outcome |
|---|---|---|---|---|---|---|
| The router asks a follower in parallel | −32 | −23 | +2 | +2 | −4 | **Kept** for busy leaders |
| Flushes and compactions get a sixth of the CPU | −10 | −15 | −7 | +1 | −6, deferred | **Kept**, with feedback |
| A slice of apply lasts a third of the last wait, not all of it | −3 | −9 | −2 | 0 | 0 | **Kept**, as the wait less 1.2 ms, so that an overload still leaves apply nearly half |
| CUBIC; Reno, instead of BBR between nodes | −3; −4 | −3; −4 | −2; 0 | +1; 0 | −1 | **Kept** |
| Reno for clients | 0 | −4 | −2 | +1 | −1 | Not taken: clients may be far away |
| `GOGC=60` instead of 25 | −3 | −8 | +1 | 0 | +1 | Not taken: it was +12 in the first run, and a full store has no room for it |
| 12 ms between log writes instead of 6 | −2 | −4 | +20 | 0 | −5 | Not taken: a closed-loop client would pay for it |
| Three processors a router instead of two | −6 | +1 | −3 | +9 | +2 | The sizing stays |
| Slices of apply of 200; 800 µs instead of 400 | −1; +5 | +4; +9 | +2; +1 | +1; 0 | +1; 0 | Dropped |
| 0.3; 2 ms between confirmations instead of 1 | −3; +4 | +1; −1 | 0; −1 | −2; −1 | +1; −1 | Dropped |
| A second follower is asked after 5 ms instead of 2 | +2 | +6 | 0 | +1 | 0 | Dropped |
| No inline writes | +3 | +4 | 0 | −1 | −1 | Dropped |
| No empty read after a short one | −2 | +1 | +1 | 0 | 0 | Dropped |
| Followers apply every 50 ms instead of 25 | −1 | +2 | +1 | 0 | 0 | Dropped |
| Memtable searches that overlap their cache misses | +3 | −1 | 0 | −1 | 0 | Dropped |

## The changes

**Parallel confirmation.** A router [left the confirmation to the leader](reads.md#one-round-trip-without-a-clock) once both followers had answered within 200 µs, because "on one machine there is nothing to gain".
That holds for the network, but not for the CPUs. Now a leader above 55% utilization says so in its responses, and the router then asks a follower.

The first version always asked. On a shared machine that cost three stores and a router 7% more CPU time at 12,600 requests/s, and the router 26% more for pure reads at 60,000/s, although it halved the p50.
It also failed 9 of 16 seeds of `TestSpreadSellerIsCutWhenItsLinksSaturate`, whose links are limited by packets. A router cannot tell a queue in a link from one at a CPU, but the store can.
That weakness remains wherever followers are farther than 200 µs, and a late report repeats the read, which adds to the queue. Busy stores with pure reads still pay the 26%.

**Table writes.** On a one-CPU store that receives requests, flushes and compactions share a sixth of the CPU. The share grows to all of it as the next memtable fills by half during a flush, or as level 0 grows from 4 to 12 sublevels.
It is not limited while a split, a move or a deletion waits for it. The `Background` class was not used: it has no feedback from that debt, and shares its eighth with scans.

**BBR.** It sizes its window for the shortest round trip, 4 µs on loopback. `ss` showed 10 to 20 packets on most connections, whose acknowledgements took 0.3 to 1 ms. Hosts with another algorithm are not affected.
Copies over a lossy link, where BBR does better, were not measured.

## Result

`scripts/measure.sh step 90000 --no-full-scan --timeout 3s` with random seeds, alternately. "After" has all four changes, but always asks a follower.

| | Read p99 of the worst window, ms | Read p50 | Write p99 | CPU µs a request | Runs held |
|---|---|---|---|---|---|
| Before (33d414af) | 14.6, 12.0, 9.9 | 3.6, 3.8, 3.0 | 27, 25, 21 | 206, 204, 203 | 1 |
| After | 11.0, 8.2, 7.9 | 2.5, 2.3, 2.0 | 31, 23, 22 | 203, 201, 199 | 2 |

The virtual CPUs waited for the host for 8.8, 16.5 and 1.4 s in the runs before, and for 7.5, 3.3 and at most 3.2 s after, which favours the latter.
The final code (dc7e6075) ran only on a disturbed host, and **missed all three runs**: 28.4, 13.6 and 27.4 ms, with waits of 188, 37 and 156 s. On a quieter host, a later commit [held two of three](held-rate.md#after-the-changes-for-busy-stores).

One run of `sale 90000 --ramp 60s` **missed**, with 16.6 ms for reads and 52 for writes. Its read p99 was 6 to 8 ms a second for the first 30 s, and 8 to 12 afterwards, with peaks of 22 and 46.
The stores' user time had risen by a sixth by the end. In a profile of that phase, at 55,000/s on a shared machine, compactions took 7% and flushes 3%, against 1% together early in a step.

Two checks of the final code ran once each on a shared machine. With `wide-rows 14000`, which flushes every few seconds, the read p99 was 3.2 ms before and 4.4 after, and the resident memory 411 and 424 MiB.
A store that was killed during `step 66000` delayed requests by up to 0.53 s, and none failed or was wrong. Cold data was not measured.

## Distance from the roofline

| Share of the CPU time at 85,000 requests/s | Routers | Stores |
|---|---|---|
| Sending, which on loopback includes the receiver's TCP and its wake-up | 36% | 17% |
| Receiving, `epoll` and the Go scheduler | 13% | 9% |
| Apply; of that, memtable inserts | | 32%; 12% |
| Allocation | 3% | 5% |

A request is 1.9 statements, and a loopback reply costs about 14 µs, so 27 of a router's 100 µs are fixed. No function of ours has 1% of the rest. Stores needed 92 µs at 100,000/s, which bounds twelve of them near 130,000/s
before compactions and imbalance.

## Wrong guesses

- **Allocations.** In the order mix a router allocates about 1 KB a request, and `mallocgc` is 3% of its time.
- **Memtable searches wait for memory.** A joint search of a batch's keys, through Pebble's private fields, made 64 random inserts cost 2.75 µs each instead of 2.55. An insert whose path is cached still takes 1.1 µs.
- **Huge pages.** One run saved 3 µs of a store's 111, with a worse tail.
- **One deduplication record for a batch** would remove 38% of the memtable searches, an estimated 4% of a store's time. It changes the replicated format, and was not built.
