# Backups of small partitions

## Problem

Each partition was a span of the plan, and a span takes four requests to the archive: a read of its index, the file, the index, and a listing for orphans.
One S3 server took 540 partitions a second, so 502 MiB in 10,233 partitions took 19 s, and delayed the feed by 2.7 s. At the target's 700 MB for each partition this does not matter; it does for a table that is split before it is filled.

## Options

Only the last was built. It changes no format: a span was always just keys.

| Option | Problem |
|---|---|
| Skip the read and the listing in a new backup | Still two writes for each partition, and processes no longer share the work |
| One file for all small partitions of a store | A span's files are in its directory and in key order, and neighbours have different leaders. It needs a new format |
| Spans of 64 partitions, whatever their size | 45 GB would be the unit of a resumed backup and of a restore's parallelism |
| Adjacent partitions share a span of up to 16 MiB, and the process that runs the backup reads those of up to 256 KiB itself | Chosen |

The sizes come from the controller's paged list of partitions, which also replaces the cached routes. They only choose the path: a piece that has grown, split or failed is uploaded by its store.
The price is that the small partitions cross the collector's link uncompressed, at most 32 MiB at a time by their reported sizes.

## Measured

30 stores, 2,529 partitions and 2.3 million rows, with round trips of 7 ms, on four shared CPUs. The archive was a directory, so the requests are counted, not timed. Three alternate runs:

| | Spans | Objects | Requests | Seconds |
|---|---|---|---|---|
| Before | 2,529 | 4,954 | 10,012 | 6.3, 6.1, 6.4 |
| After | 20 | 40 | 80 | 2.3, 2.1, 1.7 |

A partition of over 256 KiB still takes one request, and one of over 8 MiB may take all four.
