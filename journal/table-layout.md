# Disk reads for a key that is not cached

## Problem

With 92 million narrow rows and `--memory 256MiB`, a point read took 587 KB from the table files and a new order 649 KB. Every seek
used the Bloom filters of the last level, and a filter is read whole: up to 6.9 MiB for a file of 128 MiB. A store of 400 GB has about 21 GB
of filters and 6 GiB of cache. The target is at most 2 disk reads and 64 KiB for a cold point read, and none for a new order with an ascending id.

## Design

| Part | Choice | Reason |
|---|---|---|
| Last-level filters | Always written; used only while that level is at most 8 times the block cache | A small store still proves random ids absent without a read. Files of earlier releases need no rewrite. |
| Files | A quarter of a memtable, at most 16 MiB, in the first three levels below level 0; 64 MiB in the fourth | A filter that misses the cache is small, and 400 GB stay under 10,000 files. Pebble counts target sizes from the base level, so "the last level" cannot be named. |
| Blocks | 16 KiB instead of 32 | A cold read allocates, checks and decompresses a whole block. Not measured alone. |
| Block summaries | The largest key of each seller and table in a block, about 30 bytes in the index | An id above it is absent. A list finds the blocks with the newest orders. |
| Readahead | Pebble's own, at most 256 KiB, except in compactions | A scan of a few blocks used to switch on the kernel's, which is 8 MiB on the test machine. |
| The store's own records | In files of their own | A file that also held rows stayed on disk after those were excised. |

A summary is a Pebble block property, so it is written by flushes, compactions and snapshots, and nothing has to invalidate it.
Files without one are read as before.

## Options for ascending ids

| Option | Result |
|---|---|
| The in-memory [key filter](apply.md) | Removed. It scans a partition to cover it, and 4% of the memory covers a small share of 600 cold partitions. On one CPU with all data cached, its removal costs about 6% of store CPU; see [Parallel apply](parallel-apply.md). |
| The largest key of each hash bucket, in memory | Not built. A seller has 256 buckets, so most orders would be the first in their bucket since the last eviction, restart or election. |
| The largest key of each seller, in memory | Not built. Learning it takes up to 256 reads, and splits, merges and snapshots would have to invalidate it. |
| Summaries with a hash of the bytes that a seller's keys share, and 8 bytes of bound | Built first, at 16 bytes a block. It could not answer for a key prefix, or compare with a list's threshold. |
| Summaries with whole bounds (chosen) | 1,000 new orders read no data block (`TestAscendingKeysReadNoDataBlock`). |

An order's first `INSERT` also asks whether its items' key prefix is empty, for which Pebble has no Bloom filter. Blocks of the upper levels hold
dozens of sellers, too many to list, so each level would have cost a read. Such a block gets a Bloom filter of its hash vectors instead, of at
most 128 bytes. A new order still reads that block if it has an order of the same seller and bucket.

## Lists

Lists are 1% of the order mix, but an uncached one read a block under each hash vector: an estimated 130 blocks, over the benchmark's sellers. The first
cold run read 9 GB from the disk, of which Pebble had asked for about 3. A threshold that rises during the scan would still read about 170 of 256
blocks for the 80 keys that a scan collects. So a descending scan without a filter first walks the summaries, takes the 23rd largest bound for 20 rows, and
reads only the blocks that reach it. If deletions leave too few rows, it continues below without summaries.
Afterwards the mix took 1.42 disk reads a request without lists, and 1.38 and 1.49 with them.

Lists with a filter, ascending scans, and sellers above 16,384 blocks in one partition still seek under each hash vector.

## Results

See [Cold data](cold-data.md). The mix names 1.1 uncached rows a request: 0.48 point reads, 0.01 reads of items, and 0.2 updates on three
replicas. The stores made 0.9 to 1.0 random disk reads a request, lists included, of 14.6 KB on average.
