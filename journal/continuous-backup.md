# Continuous backup

## Problem

One process copied a backup, which takes 32 hours for 40 TB. It could not resume, because the pins were in memory. Nothing restored another
time or one seller, so a bad `UPDATE` could not be undone. The archive already had every commit with its timestamp and whole rows.

## One snapshot without a snapshot

The first design read all partitions at a barrier's timestamp. Only the last option was built; the others were rejected by reasoning.

| Option | Problem |
|---|---|
| Pins | Lost at a restart, and compactions free no space meanwhile |
| A barrier, and undo records until the end | Every write pays 8 to 20% for as long as the upload takes, and a sale makes that hours. A full disk or a restart of all stores loses the history, and the backup starts over |
| Copies of Pebble's table files | Three copies of everything, with index entries and old versions. No replica's files match a partition's bounds |
| Pages of different moments, and the feed's changes | Chosen |

A backup records the feed's position, then reads each page linearizably, and is complete once the feed has passed the clocks of all pages.
For any later timestamp, a key either has a change since the start, and the last one wins, or never changed, and every page agrees.
So a page needs no timestamp, waits for no prepared write, and stays valid after any failure. The price is that a backup is useless without those changes.

| Hazard | Closure |
|---|---|
| A commit below the start is still prepared when its page is read | The start is a position that the collector has read, which waits for such commits |
| A split, merge or move | A span is only keys. Its upload continues at the next leader |
| A table is dropped or purged meanwhile | The response carries a clock above the drop, so the backup ends after it |
| Two processes, or one that was paused | Data files have random names. A span's index, the plan and the completion are created only if absent |
| A store has its own directory of that name | It uploads only if it can open the plan |
| Retention deletes a needed segment | It keeps the newest backup that is older than the retention, and every segment after its start |

The simulation found the first hazard in its first six seeds. The start had been any position, but an epoch's first segment has only the catalog,
and follows no read of the partitions. A row with a delayed resolution was in neither the page nor the changes.

## Counters and idle time

An idle feed writes no segment, so a restore could not tell an idle hour from a lost one. `AUTO_INCREMENT` counters are in no change.
The collector therefore writes a checkpoint each second, with the position and the counters, and deletes the previous one if only the time differs.

A restore takes the counters of the *next* checkpoint. The previous one would miss an `ALTER TABLE ... AUTO_INCREMENT` of the last second and repeat ids;
the next one only skips some. After the last checkpoint, the changed rows raise the counters. Accounts became part of the catalog changes, which now carry every field that is not listed as transient.

## Restore

Changes are in time order, and table files need key order. They go through the loader's external sorter once, and each key range then merges
its part with the backup's pages. Ranges also end after 16 MiB of changes, or a table that is newer than the backup would load on one CPU.

Processes divide each table group by its first hash. Each still reads all segments, since those are not divided by key.
For one table or seller, a span's index locates the blocks, and each block of a segment lists its tables and has a Bloom filter of its first hashes.
The header of every segment since the backup is still read, 32 at a time.

## Upload speed

The target is 100 MB/s for each store. Orders are the hard case: a row and its key average 68 bytes. A busy machine gave these.

| Codec, in steps of 64 KiB | Size | MB for each CPU second | With keys as differences |
|---|---|---|---|
| zstd, fastest | 0.52 | 114 | 0.50 and 136 |
| MinLZ, fastest | 0.66 | 519 | 0.63 and 736 |

| Change | Gain by itself | Cost |
|---|---|---|
| MinLZ for zstd | From 58 to about 115 MB for each CPU second of a store; the machine's load differed | 27% more space |
| Reused buffers, and no copy of the file | Three backups of 234 MiB took 6.4, 6.8 and 5.1 CPU s instead of 7.3, 8.0 and 7.0, alternately | None |
| Keys as differences (not built) | About 7% by the table | Another encoding |

Three one-CPU stores then uploaded 458 MiB in 1.16 to 1.41 s, which is 113 to 138 MB/s each. Half of the rest is Pebble's iterator.
Only leaders upload. After a restart of an idle cluster one store led four of six partitions, and the backup took twice as long.
With SeaweedFS and all nodes on four shared CPUs, 137 MiB took 1.9 to 2.2 s. The rate of a store with a remote S3 server is not measured.

A backup of 6,000 nearly empty partitions was killed after 4 s and 4,219 of them, and the next run needed 2 s. It had no row of the second table, because it had
started at a position that lagged behind that table's creation. That restores correctly, but saves no replay, so a backup now waits for the feed to reach the present.

## During a sale

`BACKUP_SECOND=3 CLUSTER_FLAGS="--archive DIRECTORY" scripts/measure.sh step 45000 --no-full-scan --timeout 3s` on 32 EPYC CPUs, alternately without the backups.
They repeat without a pause, 12 to 19 in each run. The host withheld CPU time in all runs but the last.

| Pair | Read p99 without; with, ms | Write p99, ms | CPU seconds withheld |
|---|---|---|---|
| 1 | 17.4; 31.2 | 32.5; 47.1 | 164; 116 |
| 2 | 11.1; 14.6 | 23; 25.6 | 92; 66 |
| 3 | 7.0; 10.8 | 16.6; 20 | 30; 4 |

So the background class alone misses the read gate at this rate. Dividing a page by table then ran without a checkpoint; adding them was not enough.
[An eighth of the CPU time, and a paced transfer](scheduling-classes.md#backups), then held it.

## Planted omissions

| Omission | Failing seeds of 4 |
|---|---|
| The backup is complete before the feed has passed its pages | 4 |
| Retention ignores the starts of the backups | 4 |
| Retention keeps only the newest backup | 4 |

## Open

- Nothing rereads the archive, so a damaged file is found only by a restore or `--dry-run`. A damaged segment ends what its backup can restore.
- Backups follow the time, not the amount of changes. Each process of a restore sorts on one CPU, at about a million changes a second.
