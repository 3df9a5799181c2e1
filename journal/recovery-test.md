# The recovery test for every limit and trigger

## Problem

The [first recovery test](remedy-budgets.md) limits only the links to the routers, and has five triggers. `TestRecoveryAtTheLimits` crosses three limits with nine triggers, on six stores with 2 or 12 routers.
It measures what its load costs, and then sets the resource so that the mean store uses 70%. From 10 s after the trigger no request may fail, and the median latency may at most double.

| Limit | Model |
|---|---|
| CPU | Requests, replies with rows and log entries take turns on one CPU, whose use the store reports. Raft goes first, as in the product |
| Link | Everything that a store sends, with equal turns for its connections |
| Disk | Bytes written a second, flushes and compactions included |

The triggers are the delay, the loss for 3 s, and a power cut of 12 s, each of a store and of a zone; pauses of all stores for a quarter of the time; a threefold burst; and a statement that takes its stores about a second.

`test/knownissues/testdata/overload/recovery.py` is the short form on processes.

## Results

Seven fresh seeds of all 27 pairs recovered in 186 of 189 runs, and 20 more of `cpu/store-loss` all did. The three failures were a zone's return, with at most 17 failed requests: the known issue `zone_return_recovers_late`, which had no attempt at a fix.
The one that we examined was `link/zone-return` with seed 3003. Without the zone the links need 105%, so the returning stores' copies took 6 s, their leaderships returned after 8 s, and the last two requests failed after 10 s.

On processes, at 855 writes of 50 rows a second, one run failed no request at any trigger. Its closed loop underestimates the capacity, since even the burst was served.

## Wrong guesses

Seven of nine CPU pairs failed in the first model, in a cascade of handovers. We changed the model twice, not the product:

- A probe cost as much as a request, although a simulated store is about a hundred times slower than a real one, and the probes' rate is fixed. They took a quarter of the CPUs.
- Raft shared the CPU equally with 24 connections of routers. Its queue then reached seconds, every round trip was long, and the saturated store counted as faulty instead of as hot.
  Its successors were next. Three of four pairs still failed that way, and none with Raft first. So **recovery depends on that priority**: a store whose Raft messages do queue behind requests can still start the cascade.

## Limits

- At 100 requests/s a store, the limiters and gates, which need hundreds of waiting requests, never act. The test covers handovers, retries, catch-up and the hold on congested connections.
- The statement is scaled down with the stores, to between 0.1 and 1.7 MB. Only the form on processes writes 14 MB.
- The simulation has no SQL layer, so a router's CPU is not a limit there.
