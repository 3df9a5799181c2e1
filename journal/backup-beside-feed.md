# A backup beside the change feed

## Problem

On [51 stores](fleet-runs.md), a backup of 5 GiB to one S3 server delayed the feed by 10.5 s. Each store uploads four files at once, and the collector's one write waits behind all of them.

## Options

| Option | Verdict |
|---|---|
| A fixed limit on the rate or the uploads | Not built: one server and a cloud's S3 differ a thousandfold |
| Yield while the feed lags | Not built: a feed that lags for another reason would stop the backups |
| Probe the archive with small objects | Not built: they do not show the share of the bandwidth that a segment gets |
| One window for all stores, steered by the collector's time to write a segment (chosen) | It halves above twice that time without uploads, plus 200 ms |

The window starts at one upload, because those that have begun cannot yield. It grows only while the feed advances.

## Measurement

In `TestBackupYieldsToTheFeed`, the simulated archive serves nine stores one file at a time, and is busy for 14.2 s.

| Version | Longest lag, s | Backup, s | Seeds |
|---|---|---|---|
| No window | 10.3 to 10.7 | 14.3 | 3 |
| A window for row files only | 10.1 to 13.1 | 14.2 to 15.0 | 3 |
| Also for the spans' indexes, from four uploads, doubling | 2.1, and 10.4 in a seed that could draw segments of 4 KiB | 14.3 to 14.9 | 3 |
| From one upload, doubling | 1.1 to 2.0 | 14.5 to 14.6 | 2 |
| From one upload, growing by half (chosen) | 0.9 to 1.2 | 14.5 to 14.8 | 6 |

Small partitions make the indexes half of the requests or more, which the first version overlooked.

On a quick archive the slow start costs about 0.4 s. Six local stores wrote 73 MiB to a directory in 0.9 to 1.1 s instead of 0.6 to 0.7 s, three times each on shared CPUs.
