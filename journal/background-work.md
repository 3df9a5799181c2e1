# Reads during moves, flushes and compactions

## Problem

On 12 stores of one CPU, no sale passed the 10 ms read gate with splitting on, although one without splitting did. Counters in the
read path, execution traces and the code showed six causes.

| Cause | Change |
|---|---|
| Reads waited for each of a move's eight membership entries | They wait only for other control commands. The applied membership is at most one change behind, so quorums still intersect. |
| The log writes of an election were paced, up to 6 ms each | They skip the pacing. |
| Every ingest and every destroyed replica forced a flush | A new replica needs none. Destroyed replicas hold their spans and share one flush, 5 s later. |
| Background work ran for 1 to 4 ms between pauses, and scans never gave up the CPU | Bursts of 250 µs. `runtime.Gosched` does not poll the network, so a yield calls `sched_yield` and then waits in the poller. |
| A read of a locked replica blocked the other reads of its confirmation | It gets a goroutine. |
| The seller was split at 14 to 18% of the load, when its stores had no CPU time left | On busy stores it is split at about 6%, and its stores send each piece once. |

## Results

Worst-window read p99 of `scripts/measure.sh`, one run each, on a machine that ran nothing else.

| Build | Load | Read p99 ms |
|---|---|---|
| First release | Sale, 26,000/s | 40 |
| The first five changes, which were not measured alone | The same | 10.5 |
| With a sorted copy of the deduplication records at a split (18 to 3 ms, one trace each) | Sale, 40,000/s | 20 |
| With the last change, no [huge pages](router-cpu.md), and other work on the stores | Sale, 48,000/s, two variants | 7.0, 9.0 |
| Bursts of up to 1 ms; of 250 µs | Sale, 62,000/s | 10.8; 10.2 |
| A store's `GOMAXPROCS` at 8; at 3, to which it now adapts | Mix, 52,000/s | 10.2; 8.8 |

The large seller balanced after 12.2 s before the last change and the removal of huge pages, and after 7.8 s with both.

When the host took 50 to 260 s of the vCPUs' time during a run, sales at 48,000 to 64,000/s had a read p99 of 13 to 365 ms, and
uniform load at 70,000/s had 23 ms. None held.

Paced scans last long, and an open iterator keeps flushed memtables. In the bulk load of `data-10x` a store with a budget of 256 MiB
reached 350 MiB, and over 310 in a second run, whose heap had 169 MB of memtables. Reopening the iterator every 50 ms gave 263 MiB (one run).

## What did not help

| Attempt | Result |
|---|---|
| Sending entries after the leader's write, in one frame with the acknowledgements | 188.5 against 189.5 µs. Raft frames are only 9% of a store's CPU time. Reverted. |
| 2.5 ms between read confirmations | 3% less store CPU, and 1 ms more for each read |
| A 300 µs kernel time slice | 17.2 and 11.9 ms against 10.8 at 62,000/s |
| `GOMAXPROCS=1` | 10% less store CPU, but 12.7 ms against 10.2 |
| Yielding between the applier's batches | Write p99 of 5 s, on a contended host |

A spike of 20 to 40 ms at the same second of every sale was the generator's own garbage collection. `scripts/run-sale.sh` now defers it.

## What is left

A step, or a change of the hot seller, overloads three stores for the second before pieces leave. One large-seller run in four had
a read p99 of 231 ms, unexplained. A third of a copy's CPU time here is the first touch of new memory pages.
