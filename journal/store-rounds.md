# One budget for a store's deferrable work

## Problem

A step at 45,000 requests/s with 10% lists had a read p99 of 16 to 18 ms, although its stores were only 65 to 85% busy.

A temporary build recorded, for every point read, when the generator, the router and the leader began and ended it, and when each frame was written. `perf` sampled all CPUs on the same clock.
In the slowest 2% of the reads of one run, on an otherwise idle machine with 32 virtual EPYC CPUs:

| Stage | Mean ms | What ran meanwhile |
|---|---|---|
| In the router's send queue | 2.0 | Other statements; a collection in 16% of the samples, and page faults of lists in 13% |
| In the leader's socket | 5.5 | Apply, a collection, scans and page faults |
| In the leader's handler, with any wait for apply | 0.2 | |
| In the leader's send queue | 5.4 | Apply, scans and a collection |
| In the router's socket, and then in its queue of connections | 2.8; 3.5 | As in the first row |
| Waiting for the follower's report | 2.9 | As in the second row |

So no single stall was left. Each task yielded after 250 to 400 µs, but up to eight scans, apply, a flush and a compaction each did so, and lists were planned on the goroutine that reads the
socket. A read waited for one such round before the poll, and its reply for another. Each task also lengthened its slice when its yield was slow, which the other tasks' slices had caused.

## Choice

On one CPU, all that work shares one budget between two polls (`cpushare.Rounds`). Apply has a queue of its own, and half of the time. The budget grows only with the time of the requests
themselves, and with a backlog of apply. With several CPUs nothing changes, because long work gets a processor of its own.

Runs of one build differ by more than the options. So all processes changed the variant every 200 ms of one run, on a shared machine, which gave 81,000 reads for each. Cells are p50 and p99 in ms.

| Variant | In the leader's socket | In its send queue | At the router | Socket writes |
|---|---|---|---|---|
| Each task yields by itself | 0.15, 3.1 | 0.01, 1.8 | 0.89, 7.1 | 771,000 |
| A shared budget of 300 µs | 0.15, 2.4 | 0.00, 0.8 | 0.81, 6.7 | 778,000 |
| **A shared budget of 150 µs** | 0.13, 2.3 | 0.00, 0.8 | 0.70, 5.3 | 804,000 |

A turn that one task owns, as [bulk work](scheduling-classes.md) has, was not built: apply blocks on locks, on the disk and on Pebble's write stalls, and each would need a hook or a timeout.

## Further options

| Option | Method | Result | Outcome |
|---|---|---|---|
| A router avoids a follower as soon as its oldest unanswered report is older than the other's round trip | Alternating every 200 ms, with lists and at 90,000/s | The wait for the report fell by 3 and 10% at the p90, and by 5 and 2% at the p99 | Kept: it costs no message |
| `GOGC=60` | On half of the stores of those two runs | 90 MiB more resident memory, and no lower wait in the stores' sockets | Dropped |
| Leaders' entries pass followers' in the apply queue, by up to 25 ms | Alternating every 200 ms, with the same two loads | Write p99 of 28.3 and 23.8 ms, against 25.9 and 23.9 without | Dropped. The guess was that writes wait for the followers' two thirds of the work |
| A second processor while a one-CPU store applies a write of 32 KiB or more, so that the kernel preempts it | Three stores at 2,000 requests/s, beside an `INSERT` of 5,000 rows every 300 ms; three alternate runs on four shared CPUs | The p99 in the leader's socket fell from 11.7, 10.3 and 13.0 ms to 4.5, 3.8 and 7.2. At the client it fell only from 25, 21 and 25 to 19, 20 and 24, because the router had one CPU, which it shared with the generator | Kept |

## Result

Commit 088bac11 alternated with a build that had the budget, the [router's changes](router-priorities.md), those [for a changing seller](step-reaction.md#a-seller-that-changes-at-once), the dropped order of apply, and that hour's other commits.
The machine had 32 EPYC CPUs and ran nothing else; its host withheld 1 to 6 s of CPU time in each round of 60 s. The seeds were 4417, 20931 and 13586. Latencies are those of the worst window, in ms.

| Scenario | Build | Read p99 | Write p99 | Longest request | Store CPU µs a request | Runs held |
|---|---|---|---|---|---|---|
| `step 45000` with 10% lists | Before | 16.1, 10.4, 8.3 | 44, 29, 25 | 680, 250, 221 | 205, 202, 199 | 1 |
| | After | 7.6, 7.9, 5.4 | 29, 28, 22 | 500, 348, 827 | 209, 211, 203 | 3 |
| `fast-changing 55000` | Before | 13.7, 14.1, 16.6 | 34, 37, 44 | 295, 324, 426 | 152, 152, 152 | 0 |
| | After | 10.9, 13.4, 9.1 | 30, 59, 28 | 209, 348, 270 | 157, 154, 158 | 1 |

So the stores pay 2 to 4% of CPU time. Lists pay too: their p99 was 211, 143 and 100 ms before, and 160, 156 and 166 after.

The checks below ran once each on a shared machine, with the data on tmpfs unless they read the disk.

| Load | Before | After |
|---|---|---|
| `fast-changing 45000`, three seeds: read p99 | | 4.2, 4.8, 3.8 |
| `wide-rows 20000`: read and write p99 | 15.2, 32 | 6.0, 17 |
| 90,000 requests/s on three one-CPU stores with `--no-retry`: served; p50 of reads and of writes | 54,300; 39, 121 | 60,300; 19, **223** |
| A store is killed during `step 66000`: longest request; failed requests | | 451; none |
| Data on disk, three one-CPU stores at 1,800 requests/s each, with router and generator on one CPU, twice: read p99 | 10,200, 1,425 | 344, 86 |
| `step 60000` of an unspread seller, at a load average of 60 to 90: read p99; write p99 | 10.1, 11.9, 11.8; 24, 28, 27 | 12.4, 9.7; 45, 34. A time limit ended the third run |
| `sale 90000 --ramp 60s`, while the host withheld 0.8 CPUs | | **Missed**, with 12.7 and 60. One second had a read p99 of 35, during a profile; 69 of 75 were under 10 |

## What is left

| Cause | Evidence | What it would take |
|---|---|---|
| A store's collection and sweep | 15% of the samples during the slowest reads' waits in a socket | Less garbage. A larger heap did not help |
| Steps of flushes and compactions that reach no hook | Single stalls of 5 ms in two traces | Hooks in Pebble's table writer |
| Threads that wait for the routers' shared CPUs | Each of a read's waits in a router has a p99 of 2 to 3 ms at 90,000/s, whatever the order of its queue | Less CPU time for each statement; 47% is socket calls |
| The generator's own lag | A p99 of 1 to 3 ms, which counts towards the gate | |
| Late in the ramp, a store spends 18% of its time in memtable searches and 8% in compactions | One profile | A memtable that is not a skip list |
