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
