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

## The first seconds of a step

`perf` on the stores' CPUs, in half-second bins, showed what the hot seller's leader does between the step and the last move. Each figure is
the worst window's read p99 in one run, and runs of one build differ by up to a factor of three.

| Cause | Change | Load | Before, ms | After, ms |
|---|---|---|---|---|
| Page faults took up to 44% of the leader. With `GOGC=200` the heap was still growing, so every allocation touched a new page. | `GOGC=25` | `step`, 30,000/s | 672 | 23, 8.4 |
| | | `changing`, 30,000/s | 126, 24 | 22 |
| All pieces kept one leader until their copies ended. | The three old replicas share the leaderships at once. | `changing`, 30,000/s | 34 | 128, 15 |
| The recount after a split took 14 to 21% of the leader; a list scanned for milliseconds without yielding; copies made a quarter of all allocations, and encoded 2 MiB at a time. | A 10 s delay; bursts; reused buffers; 256 KiB for each CPU | Not measured alone | | |
| Copies, compactions and the collector pay for each table block. | Blocks of 16 KiB instead of 4 | `large-seller`, 12,000/s | 45 | 42, 79, 14 |
| | Blocks of 32 KiB (chosen) | The same | 45 | 8.8, 12 |
| | 16 KiB; 32 KiB | `data-5x`, 5,000/s | 6.7 | 5.3; 4.4 |

The shared leaderships have no gain outside the noise; they stay because they take two thirds of the seller's requests off one store in milliseconds.
The large seller balanced after 8.2 s with 4 KiB blocks, and after 3.7 and 4.8 s with 32 KiB. The mix at 56,000/s cost the stores 59 µs with `GOGC=200`,
58 with 25, and 55 with large blocks too; resident memory fell from 875 to 411 MiB. `GOMAXPROCS=1` again saved 5 to 18% of store CPU, and again made
ordinary seconds worse.

The measuring script used to leave splitting on during the preload, except for steps. A preload can split its seller, so it is now off in all scenarios.

## Memory in a bulk load

With a budget of 256 MiB, `data-10x` peaked at 257, 267 and 249 MiB. A heap profile at 257 MiB had 78 MB of memtables and 40 MB of frames. Admitted writes
were limited to 96 MiB whatever the budget, and cached log entries to 4 MiB for each partition without a total. Both now follow the budget, and a memtable
is a fifteenth of it instead of a twelfth. The three were not measured apart.

On one machine the host took 180 to 380 s of the vCPUs' time in each run. Four steps and a sale then had a read p99 of 42 to 655 ms; the small seller balanced after 2.6 s and the large
one after 14 s. Later, without such waits, the mix missed the gate there at 56,000 and 62,000/s (14 and 11.5 ms). The large-seller run of 168 ms is the only quiet one since bursts
can grow to 20 ms; whether they caused it was not tested.

## 24 stores on one machine

To fit 24 stores on 32 CPUs, each got a quota of half a CPU. Stores did not count a quota in their utilization, so in a container they would neither batch nor split
early; they now do. Without splitting the cluster held 15,000 requests/s, and under uniform load 30,000, the highest rates tried. A sale at 24,000 missed the read
gate in four runs (16 to 35 ms). A yield does not save quota, so copies spend what requests need, and a store this small spends most of its time on packets.
The setup was dropped.

## What is left

When the hot seller changes at once, its leader is saturated for about 400 ms: the split comes after 250 ms, and a collection of 15 ms usually falls in that time.
A p99 over 10 s allows 100 ms.
