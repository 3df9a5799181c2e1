# Stalls of a store on one CPU

## Problem

Twelve one-CPU stores kept up with 80,000 requests/s, but held the read gate only at 30,000. Runs of one build at 45,000/s had a read p99 of 10 to 336 ms,
and three bad runs in a row looked like a regression from commit timestamps.

To attribute the slow reads, routers logged each read above 8 ms with its store and its times, while `perf` sampled the stores' CPUs at 1 kHz on the same clock.
The samples of the leader during such a read say what it waited for. Timestamps, the clock ceiling and liveness were in no burst of slow reads.

| Cause | Stall | Change |
|---|---|---|
| A new memtable. Pebble doubles them as it fills them, and the runtime zeroes each, which faults in all its pages | 100 to 250 ms, a few times in a run. Whether one met the step decided the run | Both memtables are allocated at the start, from pages that need no zeroing. Pebble then reuses them |
| Apply. A follower gets 25 ms of entries at once, and a worker went from one partition to the next | 6 to 19 ms without a poll of the network, 20 to 35 times in a run | Slices of 400 µs, each followed by a poll |
| A flush yielded when it wrote a block, and in the goroutine that writes instead of the one that merges | Up to 20 ms | A block property collector yields; Pebble calls it for each output key |
| A flush or compaction dropped the keys of a deleted span, on the old stores of a split seller | About 100 ms, once in a run | The comparer yields after 1,024 keys without an output block |
| The sweeper calls `runtime.Gosched`, and the scheduler takes a runnable goroutine before it polls | 4 ms, about once a second | A finalizer notices the sweep, and a goroutine stops the world every 400 µs, since restarting it polls |
| The poller resumes its last event first, so a yielding task ran before the requests that it had waited for | One more slice | Two `Gosched` calls after the poll |
| A sync or an unlink kept [the only processor](single-processor.md) until the runtime's monitor noticed | Up to 20 ms; from the runtime's source | `osutil.NewReleasingFS` |

## Results

`scripts/measure.sh step RATE --no-full-scan --timeout 3s` on an idle 32-CPU machine, alternately, with `perf` running. Both builds have one processor and the last two changes.

| Requests/s | Measure | Before | With the first three changes |
|---|---|---|---|
| 45,000 | Read p99 of the worst window, ms | 213 | 14.8 |
| | Reads above 8 ms at the router, from 3 s after the step | 5,925 | 2,233 |
| 60,000 | Read p99 | 38, 28 | 213, 13.3 |
| | Reads above 8 ms | 44,347, 9,305 | 12,928, 3,756 |
| Both | Stalls of 6 ms or more in new memtables; in apply | 48, 17, 5; 28, 35, 20 | 0, 0, 0; 4, 25, 3 |

The 213 ms at 60,000/s was the step itself, whose three stores were saturated by requests and copies. CPU time did not change: 345 to 352 µs a request,
and 274 to 286. The three changes were not run apart; the last row separates two of them.

On a shared machine, with one run each, most sweeps were 3 to 5 ms without a poll, and with the change 88% of their pieces were 1 or 2 ms. The polls cost under 0.1% of the CPU time.

With all changes, and with the faster reaction to a step that was built at the same time, 60,000 requests/s held in two of three runs on the idle machine, without `perf`.
Two variants ran alternately with it. All three missed in the first round, in which the host also took the most time from the vCPUs.

| Build | Read p99 of the worst window, ms | Store CPU µs a request | Resident MiB |
|---|---|---|---|
| Chosen | 14.7, 8.7, 7.3 | 153, 149, 146 | 324 |
| Apply slices of 250 µs that grow later, and 0.5 ms between confirmations | 16.9, 8.6, 7.5 | 153, 153, 150 | 327 |
| `GOGC=50` instead of 25 | 12.0, 7.0, 9.3 | 148, 145, 146 | 384 |

Neither variant is outside the noise. In each run the second of the step is the worst one after the warm-up, with a p99 of 13 to 50 ms.

Two alternate runs of a shortened `data-5x` on a shared machine, with several CPUs for each store, had a read p99 of 6.5 and 8.8 ms before, and 10.5 and 8.4 ms after,
and the same resident memory.

## Options that were not taken

- **Flushes and compactions as background tasks with a share.** A store that batches adaptively has little idle time, so they would get the minimum of an eighth, and need
  feedback from the compaction debt. With one processor and short slices they already delay a read by one slice for each hop. Not measured.
- **A public way to allocate the memtables.** Only a batch of half a memtable makes Pebble skip the small sizes, and its keys would have to be flushed at each start. A fork
  or cgo costs more than two private fields, which a test pins.
- **`runtime.AddCleanup` to notice a sweep.** It changed nothing, because cleanups are queued until the sweep ends.
- **`sched_yield` after a slice of apply.** It [starved apply](background-work.md) on a contended host before. Apply only polls, and its slice grows with the wait.

## What is left

A third memtable, which a slow flush or a long iterator forces, is still zeroed in one piece. Marking takes a quarter of the CPU for about 20 ms.
Searching the memtable is 11% of a store's CPU time.
