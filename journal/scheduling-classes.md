# Scheduling classes

## Problem

`scripts/measure.sh reports` adds 16 sessions of full scans, a dump and a report each second to the sale. At 21,000 requests/s the read p99 of the
worst window rose from about 8 to 819 ms. On three one-CPU stores at 3,000 requests/s it rose from 4.6 ms to 8.3 s, and 5% of the requests failed.

- A router ran each scan until Go preempted it, after 10 ms. A point read passes the run queue at least twice.
- Stores yielded every 250 µs, but eight scans at a time, so each step of a request waited for eight slices.
- Lists and reads of an order's items waited in one gate with the scans' pages, and then held the clients' connections.
- Scans counted as load. They diluted the hot seller's share, whose split came 7 s late, and made stores look busy to the planner.

## Options

Only the last was built.

| Option | Problem, found by reasoning |
|---|---|
| Threads of low priority | A goroutine keeps its Go processor while the kernel does not run its thread, and the collector waits for it |
| Reserving start times from a token bucket, with no turns | Go's timers fire in steps of 1 ms, so slices cluster. In a surge the runnable tasks pile up until the rate adapts |
| Short first pages, to classify early | A query of 5,000 rows would lose its single response, which needs no validation |
| Turns for lists too | The sale's lists would get one slice for each yield. They stay as they were |
| One turn for each CPU, a yield between slices, and a share by feedback | Chosen |

The share is what the turns used in the last 50 ms, plus what the process left below 80% of its CPUs. Only the process's own CPU time counts, so a busy
neighbour does not reduce it. A turn expires 2 ms after its slice, so a task that blocks on a client's socket needs no hook. Each disk read allows one more turn.

Cost is counted in keys and rows, not in time. A list that the kernel preempts for 2 ms would otherwise become bulk work.

## Results

An idle 32-CPU virtual machine, 12 one-CPU stores, `--ramp 8s`. One run for each figure; they are the worst window's p99 in ms.

| Build | Load | Read | Write | Full scans; seller reports finished in 23 s |
|---|---|---|---|---|
| With classes | The sale alone, 21,000/s | 7.5 | 17 | |
| Before | With reports | 819 | 754 | 64; 22 |
| Classes | The same | 14.3, 11.1 | 25, 20 | 1; 9 and 1; 9. Six scans failed in the second run |
| | At 30,000/s | 15.5 | 27 | 1; 4. Eleven failed |
| | Only a report each second; as `READ ONLY` | 13.4; 11.6 | 23; 23 | 21; 22 |
| Queue time does not count towards the timeout | With reports | 11.6 | 22 | 3; 11 |
| | The same with a hot seller of 20,000 orders instead of 200,000 | 8.6 | 18 | 10; 21 |
| A minimum share of 1/64 for the first 2 s above 85% (dropped) | With reports | 11.3 | 21 | 0; 3 |

The scenario's own ramp of 15 s, once stores ran light loads on one Go processor, gave these. The host withheld 45 s of CPU time in the run marked with a star.

| Build | Read | Write | Full scans; seller reports; dumps finished in 30 s |
|---|---|---|---|
| Before | 713 | 266 | 85; 27; 1 |
| Classes | 108*, 11.0, 11.4 | 172*, 18, 16 | 15 to 18; 15 or 16; 0 |
| Classes, on a shared machine at a high priority | 9.1 | 16 | 75; 27; 1 |
| There, with a target of 92% instead of 80% (dropped) | 10.4 | 17 | 69; 28; 1 |

No report failed in those runs. So the read gate is still missed by a millisecond or two. The slow seconds were those in which the hot seller's pieces are copied. One report a second cost as much there as all scans, and a lower share gained nothing.
So the rest is probably the history that any snapshot makes stores record and copy. That was not measured apart.

The scans are slow because each must pass the hot seller's stores, which have only the minimum share to give.

## Wrong guesses

- **A page gets its turn within the timeout.** At an eighth of a CPU, the queue and the page took over 1.2 s. The router took the store for silent, and the scan got 1213.
  Time in a responsive store's queue no longer counts, and a bulk read now waits before it opens an iterator.
- **Any request makes a process busy.** With one request a second, 16 sessions finished 64 scans in 6 s instead of 106, because the first pages of each scan counted as requests.
  Busy now means 160 requests a second, and a task keeps its turn for 3 ms. That gave 64 scans in 5 s, against 68 without classes.

## Backups

Backups to the archive missed the read gate although they ran as background work. That class could fill a store to 80%, and did not cover the last step: hashing, encrypting, writing and syncing a file of 8 MiB.
Beside requests, the class now gets at most an eighth of the CPUs. The transfer reads its content through a reader that takes a turn for each 32 KiB, because the S3 client hashes and sends on goroutines of its own.
The pacer of directory backups was not used: it charges elapsed time, which here includes the waits for turns behind scans.

`BACKUP_SECOND=3 CLUSTER_FLAGS="--archive DIRECTORY" scripts/measure.sh step RATE --warmup 3s --no-full-scan --timeout 3s`, alternately on an idle machine with 32 EPYC CPUs. The feed runs, and backups repeat without a pause.
The builds also differ by the next section, which has no effect without scans. The limit and the paced transfer were not measured apart, and the archive was a directory.

| Load | Build | Read p99, ms | Write p99, ms | Backups finished, also after the load |
|---|---|---|---|---|
| `45000 --hold 7s` | Before | 28.7*, 10.0, 10.5 | 39.9*, 18.7, 19.2 | 7, 10, 10 |
| | After | 5.9, 6.1, 7.4* | 14.6, 14.5, 17.9* | 7, 7, 7 |
| `42000 --hold 9s`, with 16 scans, a dump and a report each second | Before | 9.3*, 8.6, 9.6 | 19.2*, 17.7, 18.4 | 11, 11, 12 |
| | After | 7.0, 7.2, 11.1* | 15.6, 15.9, 21.2* | 5, 5, 5 |

In the rounds with a star the host withheld 27 and 45 s of CPU time, and in the others 2 to 12 s. At most one full scan finished in the 13 s of a run.

## The oldest snapshot

In `step 42000` with 16 scans, a dump and a report each second, no dump of 1.4 million rows finished in 51 s, twice, while 32 full scans did. A count keeps 16 pages of 16,000 keys in the queues. A dump delivers rows in order, so it
has one page of 256 KiB there, which waits behind all those. Meanwhile the sale inserts keys that the dump must step over, so on the hot seller's stores it can fall behind for ever.

| Option | Verdict; only the last was built |
|---|---|
| Larger pages for bulk reads | They delay the point reads on the same connection |
| More read-ahead | It reads other partitions. A partition of 1 GiB is still 4,000 pages in turn |
| An equal share for each statement | A seventeenth of an eighth of a CPU is about what the new keys cost, by an estimate of 6,000 keys/s at 2 µs |
| Strictly the oldest snapshot first | A count of 40 TB would stop every report for hours |
| The oldest snapshot has its own gate, and as much CPU time as all other bulk work | Chosen. Every scan becomes the oldest in time, the history is released sooner, and the requests already carry the timestamp |

With it, two dumps finished in 46 s, in 5.7 and 14.2 s, beside 56 full scans; read p99 was 7.2 ms and write p99 17.4. That is one run on a shared machine at a high priority, and unlike the two before, it had no backups.
The first run without backups, of 21 s, had finished no dump. A seller's report took 6.8 s in the median, against 5.8.

## 60,000 partitions

`scripts/measure.sh flat 12000 --partitions 60000` gives each store 15,000 replicas, 25 times what 300 stores would hold. With one scanning session and a report each
second, none of 46 barriers failed, the median report took 19 ms, and a full scan took 11 and 18 s. The write p99 of most seconds was 20 to 50 ms, against 17 to 45 without reports.
But both runs had seconds of 130 to 640 ms, so their worst windows had 258 and 83 ms, against 32. A profile of the late ones shows flushes and compactions; the cause is not proven.
A third run with only the reports had 128 ms, at its first barrier and again from the 21st second, so the scans are not the cause. None of its 25 barriers failed.

A later run, with only the reports and again on a shared machine, had a write p99 of 73 ms, and none of its 28 reports failed. It had no control run, so the cause is still open.

At e444f875 the two then alternated on an otherwise idle machine, with `--hold 14s`. Without snapshots the worst window's write p99 was 33.8, 35.3 and 18.7 ms. With one scanning session and a report each second it was
108.5, 46.1 and 39.4; the host withheld 452 s of CPU time in the first of those rounds, and 23 and 3 s in the others. None of the 52 reports and 7 scans failed. So the limit of 50 ms holds in two of three runs,
and snapshots about double the p99 at this density. All six runs missed the read gate, with 19 to 66 ms.

## Paced bulk writes

Both ran beside `step 42000` with the feed, on a copy of about 340,000 orders. No run had a quiet machine, so these figures only guide.

`restore --table --into` took 10 to 14 s. In six runs whose host withheld 89 to 430 s of CPU time, the worst window's read p99 was 7.0, 10.2, 11.3, 12.4, 14.3 and 14.8 ms, and the write p99 at most 35.
The least disturbed run held the gates, and the others were about as slow after the restore as during it. Nothing was changed.

`BATCH` was already paced, but a store applies a batch of 1,000 rows without a yield. On a shared machine at a high priority:

| Statement | Rows in a batch | Read p99 of each second, ms | Rows/s |
|---|---|---|---|
| `DELETE`, one run each | 1,000 | 8.6 to 13.6; as slow afterwards | 84,000 |
| | 128 | 5.8 to 9.2 | Under 38,000; stopped after 9 s |
| `UPDATE`, in turn during one sale | 1,000 | 8.6 to 17.2, twice | 41,000 and 36,000 |
| | 128, changing a quarter of the rows | 5.3 to 15.1, with a median of 8.3 | 4,600 |

So beside other statements a batch now has at most 128 rows, which gives up throughput for the read gate. That size was not tuned, and a comparison on an idle machine is missing.

## Not done

Stores apply a bulk write like any other, because entries apply in log order. Only its evaluation in the router is bulk work.
On three one-CPU stores at 3,000 requests/s, two sessions that inserted 5,000 rows at a time, 100,000 a second, raised the read p99 to 51 ms and the write p99 to 58 (one run).

## Constants

A slice lasts 250 µs. At a store, a page becomes bulk work after 2,048 keys, or an ordered one after 20 ms. The limit of 80% of the CPUs applies from 160 requests a second.
