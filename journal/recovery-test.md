# The recovery test for every limit and trigger

## Problem

The [first recovery test](remedy-budgets.md) limits only the links to the routers, and has five triggers. `TestRecoveryAtTheLimits` crosses four limits with nine triggers, on six stores with 2 or 12 routers.
It measures what its load costs, and then sets the resource so that the mean store uses 70%. From 10 s after the trigger no request may fail, and the median latency may at most double.

| Limit | Model |
|---|---|
| CPU | Requests, replies with rows and log entries take turns on one CPU, whose use the store reports. Raft goes first |
| Run queue | The same, but Raft's connections wait for their turns, and then pass all that they have |
| Link | Everything that a store sends, with equal turns for its connections |
| Disk | Bytes written a second, flushes and compactions included |

The triggers are the delay, the loss for 3 s, and a power cut of 12 s, each of a store and of a zone; pauses of all stores for a quarter of the time; a threefold burst; and a statement that takes its stores about a second.

`test/knownissues/testdata/overload/recovery.py` is the short form on processes.

## Results

At first, seven fresh seeds of 27 pairs recovered in 186 of 189 runs, and 20 more of `cpu/store-loss` all did. The three failures were [a zone's return](bugs/zone_return_recovers_late.md).
After that fix, `link/zone-return` recovered on 57 of 57 fresh seeds, and 18 other pairs on one each. That is far from 100 seeds of every pair.

On processes, at 855 writes of 50 rows a second, one run failed no request at any trigger. Its closed loop underestimates the capacity, since even the burst was served.

## Wrong guesses

Seven of nine CPU pairs failed in the first model, in a cascade of handovers. We changed the model twice, not the product:

- A probe cost as much as a request, although a simulated store is about a hundred times slower than a real one, and the probes' rate is fixed. They took a quarter of the CPUs.
- Raft shared the CPU equally with 24 connections of routers. Its queue then reached seconds, every round trip was long, and the saturated store counted as faulty instead of as hot.
  Its successors were next. Three of four pairs still failed that way, and none with Raft first.

## Independent check of that change

A model that wrote neither the test nor the change compared both CPU models with the store. **The first was wrong, but the second is too lenient, so a third now runs beside it.**

- The cheaper probes are right. A store answers a probe at once, and the test scales the load but not the probes.
- A store does not serve Raft first. `roundLimiter` only bounds a round of the Go scheduler to 32 reads of clients, and a Raft message waits for that round.
- But Raft's reader then takes all that its socket has. The first model capped it at a slice that is one 29th of the CPU, so its queue grew without bound.
  Go's slice is 10 ms too, but a real store does a hundred times as much in it.

We measured the real transport and scheduler on one CPU of a shared machine, with a handler that spins for 50 µs and has no admission. One run:

| Connections; open requests on each | Request, mean | Raft's round trip, median | A timer's delay, median; longest |
|---|---|---|---|
| None | | 0.2 ms | 0.1; 4 ms |
| 24; 32 | 81 ms | 45 ms | 6; 38 ms |
| 24; 256 | 407 ms | 288 ms | 18; 132 ms |
| 400; 32 | 1,027 ms | 97 ms | 7; 49 ms |

The limit `run-queue` models that. It recovered in 26 of 26 runs of a store's or zone's loss or return, a delay or a burst, with two marks of a slow store in all, one of them under the delay. So the cascade needs the cap, and we did not change the product for it.

**A lead remains.** The detector takes a saturated store for faulty if all its round trips exceed 130 ms plus its timers' delay. But a timer does not wait for the run queue, so the third row could be accused.
A store's admission should keep its rounds far shorter, and no run of real stores has shown it. The time of `osutil.NewNetworkYield` followed Raft's round trip in all rows, and could replace the timers' delay.
We built that and did not keep it: the test recovers without it, and it would delay the handover of a hot store behind a slow network.
A later attempt on processes marked no store as slow: 20 s each of 1,500 connections that insert into, or scan, one seller. The three stores shared one or two CPUs, so that is weak evidence.

## Limits

- At 100 requests/s a store, the limiters and gates, which need hundreds of waiting requests, never act. The test covers handovers, retries, catch-up and the hold on congested connections.
- The statement is scaled down with the stores, to between 0.1 and 1.7 MB. Only the form on processes writes 14 MB.
- The simulation has no SQL layer, so a router's CPU is not a limit there.
