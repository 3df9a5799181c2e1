# The order mix on data that is on disk

## Problem

Every earlier figure came from seconds of load on cached data. A production store has 600 replicas, 25 times its memory in tables, and 4,200 requests/s, of which
80% are reads. [Parallel apply](parallel-apply.md) and the [table layout](table-layout.md) were built for that. This entry has their measurements, and what those
uncovered. The current figures are in [Performance](../docs/performance.md#data-on-disk).

## Method

`scripts/measure-cold.sh` runs three stores with `--memory 256MiB`, 600 replicas and at least 5.3 GiB of tables each. `vmtouch` evicts the tables twice a second.
The machines have 32 vCPUs of an AMD EPYC and one virtio disk, which the stores share. "Quiet" ran nothing else. "Busy" had 12 of its CPUs free for
servers and generator together, and a load average of 40 to 150 on the others.

## Twelve CPUs are too few

On the busy machine, one run each:

| Ids, reads | Requests/s a store | Variant | Store µs a request | Read p99 ms |
|---|---|---|---|---|
| Ascending, 50% | 4,200 | Straight after the bulk load | 876 | 10,224; 2.8% failed |
| Random, 50% | 4,200 | The same | 1,661 | 10,355; 63% failed |
| Ascending, 50% | 4,200; 2,500 | | 735; 959 | 90; 16 |
| Ascending, 80% | 4,200 | | 587, 594 | 128, 500 |
| | | `--memory 512MiB` | 533 | 95 |
| | | Built with cgo, so Pebble's blocks are outside the Go heap | 571 | 713 |
| | | Three CPUs for each store, one for the router | 491 | 172 |

The first guess was the collector. Without cgo each block that is read becomes garbage, 71% of all allocation, and at 256 MiB a store collects 6.5 times a second. Both variants cut
that to 2.3 times, and neither came near the gate. The CPUs were full: the same code held all gates on the quiet machine with four for each store.

| Part of a store's CPU time, 80% reads | Share |
|---|---|
| Point seeks, with their disk reads | 32% |
| System calls that read tables, for any caller | 15% |
| Opening a table iterator in each level, for any caller | 8% |
| Background marking | 12% |
| Receiving frames, with Raft | 11% |
| Lists, 1.6% of the requests | 8% |
| Flushes and compactions | 7% |

## A backup starved the requests

The first long run had 12 minutes at 2,500 requests/s a store on the busy machine. Splits, merges and the sale failed nothing. The backup made reads wait 10 s, and
17,433 requests failed. It read eight pages of 1 MiB at once without yielding, and grew each page by appending, so a store collected 15 times a second instead of twice.
The backup command also shared two CPUs with the router, which was a fault of the method.

A page is now allocated once and read in [bursts](background-work.md). While requests arrive, all pages of a store share an eighth of its CPUs' time. Elapsed time is charged, so a
busy disk or CPU slows the backup further. A limit in bytes a second was not built, because it would have to be set for each kind of machine.

The second run, of 9 minutes, backed up 6.7 GiB and failed no request. Read p99 was 18 to 41 ms in a typical second of the backup, and 12 before it.

## Many splits or merges at once

That run also lowered the size limit to 32 MiB and later raised it again. Both were then repeated alone, at the same load on the busy machine, once for each build.

| Event | Cause | Change | Worst second's read p99, ms |
|---|---|---|---|
| 25 to 32 size splits | Each scanned its partition at full speed, and 10 s later every replica scanned its pieces | Size scans share the pacing of backups. After a minute a scan runs at full speed, so that splits keep up with a bulk load | 2,884 before, 16 after |
| 93 to 95 merges | Each needs two flushes. There were 32 in a second, so every seek visited 34 sublevels | A merge waits until level 0 has fewer than 4 | 401 before, 209 after, with 12 sublevels |

Merges still miss the gate, because the planner starts about 50 on a store at once. The 30-minute script uses a limit of 128 MiB, which splits only the largest partitions.

## Disk reads

From one store's `table_reads_total` over 8 s, with one kind of request at a time:

| Request | Disk reads | KiB | Target |
|---|---|---|---|
| Point read | 1.00 | 15.5 | 2 and 64 KiB: met |
| New order, ascending id | 0.06 | 0.6 | None: missed by one order in 18, measured 4 s after a restart, while indexes may still have been loading |
| New order, random id | 2.5 | 38 | |
| List of 20 through an index, random ids | 6.1 for each read of a partition | 89 | |

A random id needs the last level's block. The probe of its items' prefix has no Bloom filter, so it probably accounts for the rest.

## The quiet machine

The first machine held 4,200 requests/s in all six runs. A second one alternated with f897b38, 10 s measured in each run, but its host was contended. Read and write p99 in ms:

| Ids, reads, CPUs a store | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| f897b38: ascending, 50%, 6 | 7.9; 9,306 | 6.8; 9,306 | 10,093; 11,928 |
| Ascending, 50%, 6 | 12.2; 24 | 123; 123 | 10,093; 10,224 |
| Random, 50%, 8 | 14.6; 31 | 215; 150 | 10,224; 10,486 |
| Random, 80%, 6 | 9.1; 18 | 150; 122 | 10,093; 7,602 |
| Ascending, 80%, 8, at 6,000, 7,500 and 9,000 requests/s | 16.9; 34 | 336; 219, and 127 writes of unknown outcome | 10,224; 5,964 |
| Seconds for which the host withheld the vCPUs, over those four runs | 49 | 24 | 95 |
| `fio`, 16 KiB at depth 64, reads/s, before them | 107,000 | 104,000 | 4,650 |

On the first machine the host withheld 1 to 5 s in a round of two runs. Round 3 had a disk slower than the load, and requests failed in all its runs. The cause of round 2 was not
established: it took 387 s against 247, so the disk had probably begun to slow down. No run had a wrong answer.

The highest rate that held takes 17,000 to 21,500 reads/s, which is 0.16 to 0.2 of the disk's limit; the target is 0.7. At 1.3 reads and 490 µs of store CPU a request, 0.7 would be 57,000
requests/s and 28 fully used CPUs for the stores. So CPU time is the limit. The system calls of a disk read take about 65 µs, so with the 100 µs of a cached request the stores' roofline is 185 µs. They take 2.6 times that.

A third machine was to repeat the random ids, but its load did not finish within the 300 s that it was given.

## Thirty minutes

One run of f5b99de at 4,200 requests/s a store and 80% reads, on 20 CPUs of the busy machine: five for each store, and five for router, generator and backup together.
It had 10 splits, 19 merges and, on one store, 6,500 compactions and no write stall. No request failed, and no answer was wrong. Write p99 was 121 ms in the worst window.
Read p99 was 11.1 ms in the median second, and under 10 ms in 38% of the seconds.

Requests waited almost 3 s in the first 80 s, and once during the backup. Both times the host withheld 2 to 4 CPUs, which it otherwise did only in three 10 s samples shortly after them.
The first also had three size splits. To tell these causes apart, the limit was lowered to 80 MiB in the sixth minute: six splits then left the read p99 of every second under 19 ms.
The backup raised the median second's read p99 from 10 ms to between 15 and 20 even without such waits, so its pacing is not sufficient. The run has not been repeated on a quiet machine.

## CPU time with cached data

The mix with 50% reads at 30,000 requests/s on eight CPUs of the busy machine took 121 µs in the stores and 92 in the router.

| Stores | Share | Router | Share |
|---|---|---|---|
| Memtable inserts | 16% | Writing to clients | 28% |
| Reads that reach Pebble, with the checks of `INSERT` | 14% | Reading from clients | 6% |
| Loading rows before applying | 10% | Writing to stores | 7% |
| Evaluating writes | 9% | Scheduler | 11% |
| System calls; scheduler | 13%; 9% | Executing and resuming statements | 35% |

The third row included seeks for the items of every order whose seller has no [key ceiling](key-ceilings.md). The probe of the items' prefix already shows whether a larger key follows, so it
now leaves a ceiling. Two clusters on the same CPUs at 12,600 requests/s: 190, 193 and 187 µs of store CPU before, and 180, 182 and 187 after.

With separately measured parts and no batching, 80% reads need 100 µs in the stores and 18 in the router. The target of 140 µs is 1.2 times that roofline.
On the quiet machine that load takes 208 and 123 µs, 2.8 times the roofline. Most of the router's time is system calls and wake-ups, which the roofline counts at 13 µs a statement.

Alternating with f897b38 at 46,000 requests/s, the mix takes 152, 153 and 151 µs against 133, 133 and 134, and the median held rate is 39,400 against 53,600. The lock request and the seeks of each order's first
`INSERT` are new since then; the 14% were not divided among the changes. Four times MariaDB's rate is 72,000 requests/s, or 111 µs on eight full CPUs. At its held rate the mix takes 168 µs,
2.7 times its [roofline](router-cpu.md#what-is-left) of 63.

## Go processors that wait for the disk

An execution trace with random ids showed 4.5 of a store's 6 processors inside `pread` on average. Each kept its processor until the runtime's monitor took it.
One run changed the method every 3 s, on a contended host:

| After the read has missed the page cache | Read p50, ms | p99 |
|---|---|---|
| Yield, then an ordinary read | 2.8 | 17.7 |
| A read that releases its processor at once | 3.0 | 15.9 |
| Both (chosen) | 2.3 | 11.0 |

Two runs that compared 14 processors, and a larger heap, collapsed while the host's disk or CPUs were slow, and showed nothing. The trace also had the collector marking for a
quarter of the time: 25 ms, 8.5 times a second, because a 256 MiB store has about 20 MB for garbage. That remains. Random ids then held in three runs of three on a quiet machine.
The planner now starts at most four merges on a store at a time.

## A shortened soak

`PHASE_SECONDS=27` and 15, with the full data, six CPUs a store and 4,200 requests/s each, on a machine whose CPUs and disk other work shared. One run each, so they only guide.

| Finding | Evidence | Change |
|---|---|---|
| The backup's share grew with the CPUs, to three quarters of the time, although the stores have one disk | It copied 300,000 rows/s. After 11 s the reads' p99 rose to 0.9 s for 5 s | The share halves, down to that of one CPU, while over 0.5% of the point reads of the tables take 6 ms. The next run copied about 130,000 rows/s, and its longest request took 0.12 s instead of 1.1. That the backup caused the stall is not proven |
| The backup command's heap grew by 0.7 MiB for each partition | Its collector's trace: 253 MiB live after 379 of 607 files | It kept the last page of each. Fixed |
| Seconds with a read p99 of 10 to 50 ms, about every 5 s | The time was in the disk read, on all three stores at once | None. Other processes wrote to that disk |
| Compactions wrote 120 MB/s and took half a CPU of each store | Level 0 wrote 0.2 GB, and the next level 1.8 | None. Compacting at four sublevels instead of two would save an estimated quarter, and cost every seek one more |
| A store collected garbage 10 times a second | 56% of its allocations were table blocks | None here |

The second run still **missed** the gates, with a worst window of 19 ms for reads and 59 for writes.

A run of the full 30 minutes had a sixth of the rate, a fifth of the data and four CPUs for all processes, so no partition reached the size limit. It had 2 splits, 4 merges and a backup. No answer was wrong, and no store exceeded 223 MiB.
It **missed every gate**: 24,534 requests failed within about a minute, and the read p99 was under 10 ms in 448 of the first 600 seconds and 843 of all 1,810. Other measurements ran on the same CPUs at a higher priority, and no
request took a second before the first of them began. So the run shows nothing about the gates, and the soak has still not run on an idle machine.
