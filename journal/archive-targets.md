# The archive against its targets

## Problem

The published figures of the feed and the continuous backup were single runs of older code. Their consumer decoded no rows, their rows were small and compressible, and no run had measured
a store's rate to S3 or the time that the loss of a cluster costs.

All runs are of 6aedce39 on a virtual machine with 32 EPYC CPUs and one disk. Other work kept its load average at 50 to 100. The loss and memory runs had four shared CPUs, and the others all CPUs at a high priority.

## Upload: 100 MB/s for each store

`scripts/measure-upload.sh`: three one-CPU stores, rows of 1 KiB of random bytes, and SeaweedFS on loopback and on the same disk. A rate is the bytes that a store wrote, divided by the duration of the whole command.

| Archive | Rows | Seconds | MB/s of each store, in three runs | MB for each CPU second |
|---|---|---|---|---|
| Directory | 2.1 GiB | 4.4, 4.5, 6.9 | 246, 255, 0; 243, 251, 0; 158, 164, 0 | About 330 |
| S3 | 2.1 GiB | 7.8, 8.1, 8.3 | 104, 121, 58; 91, 118, 67; 88, 114, 65 | 148 to 221 |
| S3, `--replication-factor 1` | 4.1 GiB | 12.3, 14.3, 15.0 | 122, 116, 122; 105, 100, 105; 100, 95, 101 | 191 to 240 |

Only leaders upload, and just after the load they were uneven: at first one store led no partition with rows. One replica made the shares equal. The host withheld 160 s of CPU time during that load and its backups.

With S3 the stores used half of their CPU, so their roofline is about 200 MB/s. The [window's](backup-beside-feed.md) start from one upload, the one SeaweedFS process and the shared disk were not measured apart.
The window grows by half each time the feed advances, and also admits the small requests for indexes. That probably explains why 458 MiB of orders now take 1.9 to 2.1 s instead of 1.2 to 1.4, though the machine differs too.

## One stream: 100,000 orders/s, with a lag of 1 s, or 5 s after a failure

`BenchmarkFeed` with 8 stores and 4 routers. The consumer of the lag columns decodes every event.

| Offered orders/s | Committed | Lag p99, ms | With a store killed | Catch-up of the collector, orders/s | Of go-mysql, only GTIDs | Of go-mysql, all events |
|---|---|---|---|---|---|---|
| 35,000, sales of 5 s | 33,700 to 34,900 | 1,008 | 688 | 595,000 | 145,000 | 62,800 |
| | 34,700 to 35,000 | 494 | 804 | 584,000 | 162,000 | 57,900 |
| | 34,900 | 628 | 600 | 567,000 | 165,000 | 62,000 |
| 50,000, sales of 8 s | 41,800 to 45,500 | 3,194 | 1,851 | 464,000 | | 56,500 |

This machine cannot commit 100,000 orders/s: each costs 430 µs of CPU with the generator, of which the collector takes 5. So the target is shown only as a catch-up rate, and only for a consumer that skips the rows.
The earlier 166,000 was such a consumer, which the docs did not say. The router sends the same bytes in both modes, so go-mysql's decoding sets the lower rate, and such a consumer needs two streams for 100,000.

Both lags above 1 s without a failure came with an overloaded cluster, whose write p99 was 1.0 and 1.1 s. The second was also near the consumer's limit. The causes were not separated.

## The loss of the cluster: at most 5 s

A sale of 2,000 requests/s ran beside one client that inserted consecutive ids and logged each acknowledgement. All nodes got SIGKILL, their directories were deleted, and a new cluster restored the archive's end.
The restored ids were a complete prefix in all six runs.

| Archive | Age of the oldest lost write at the kill, s |
|---|---|
| Directory | 0.35, 0.27, 0.22 |
| SeaweedFS | 0.30, 0.16, 0.28 |

## Memory

`BenchmarkLargeTransactions`, with a backlog of 40 transactions of 15 MB and 8 consumers that read nothing: the collector's peak was 243, 262 and 223 MiB, and the router's 281, 169 and 173.

## Restore: a tenth of the CPU time

`scripts/measure-restore.sh` restored 218 MiB from a directory, alternately with eff73624, which also wrote the backup.

| Build | Seconds | CPU seconds |
|---|---|---|
| eff73624 | 11.5, 11.6, 15.0 | 108.8, 112.5, 109.0 |
| 6aedce39 | 2.3, 2.4, 2.1 | 11.6, 12.8, 11.4 |

The ratio of the medians is 9.4, against [11.7 on the idle machine](bulk-load.md#measurements). The restore uses no more CPU time than then, but the old build took 152 CPU seconds there.

`scripts/measure-archive.sh 2000000` restored 458 MiB in 3.6, 3.1 and 3.3 s, and one seller in 0.23, 0.11 and 0.09 s. Once each, a restore from changes alone took 7.4 s, and the `orders` table 10.0 s.
