# The cost of applying a write

## Problem

Every replica evaluates every write, so a microsecond here costs three. In the order mix, applying was 41 to 46% of store CPU. Seeks
in Pebble, for writes and point reads together, were 25%, and memtable inserts 14%. Both are chains of cache misses, at an estimated
350 ns each on the test machine. On a partition larger than the cache, seeks were two thirds of the one applier goroutine, which
saturated at 13,000 orders and updates a second. One hot row must also take 20,000 increments/s.

## What a run does

A run is the committed entries of one partition that the applier takes at once.

1. **Prefetch,** without the replica's lock. Keys that the row cache holds or the key filter excludes are dropped. The others are
   sorted and sought, by up to eight goroutines if that is expected to take over 0.8 ms.
2. **Evaluate** in log order, with the lock. Whatever the prefetch missed is sought here, so no result depends on it.
3. **Commit** the last write of each key, in key order. Point reads of other keys, and of cached rows, proceed meanwhile.

The key filter is one Bloom filter over all keys of the partitions that lead many inserts. A partition is scanned into it once its seeks for
absent keys have cost about as much as the scan. The row cache takes 8% of the memory budget and the key filter 4%, both from the block cache.
Nothing changed on disk or on the wire.

[Parallel apply](parallel-apply.md) has since replaced the one applier, and [block summaries](table-layout.md) the key filter.

## Each change alone

The order mix at 30,000 requests/s, with three stores and a router on eight CPUs of a busy machine. One binary with switches ran
the settings in turn, three times. All rows fit in the row cache.

| Setting | Store µs per request | Of these, seeks | Read p99 ms |
|---|---|---|---|
| Everything off but the prefetch | 121, 123, 123 | 28, 28, 30 | 13.6, 11.0, 14.7 |
| Everything on | 109, 113, 106 | 4.9, 4.3, 4.2 | 13.4, 9.3, 5.5 |
| Without the row cache | 114, 117, 117 | 22, 24, 24 | 9.7, 6.8, 8.0 |
| Without the key filter | 107, 108, 110 | 10, 10, 8.7 | 10.0, 8.3, 8.7 |

The total falls by less than the seeks do. A store with CPU to spare makes smaller batches, and a seek also loaded the memtable nodes
that the insert after it needs. The key filter gains nothing measurable here, where the tables' filters are cached.

Followers that apply in steps of 25 ms were measured separately, in two pairs of runs between which the machine's speed drifted. Stores used
1.34 and 1.31 times the router's CPU without them, and 1.24 and 1.16 times with them. Steps of 80 ms gave 1.16, which is not worth
holding up the partitions that the same store leads for three times as long.

One applier with 2 million orders on disk and a budget of 512 MiB, for 60% orders and 40% updates in runs of 256. CPU time includes
compactions. One run each, three at a time on 12 shared CPUs, so differences under 15% mean nothing.

| Setting | Applier's elapsed µs per request | CPU µs |
|---|---|---|
| Before | 59 | 69 |
| Parallel prefetch | 64 | 79 |
| and the row cache | 49 | 57 |
| and the key filter | 22 | 57 |

The prefetch needs idle CPUs, and those runs had few. In a quieter pair the prefetch and the row cache together took 48 µs
to 36. On one CPU, in runs of 64, a request took 66, 57 and 49 µs without the prefetch and 52, 54 and 55 µs with it. On a leader with eight
cores of its own it did 4.8 s of seeks in 1.1 s of the applier's CPU time; see [the large move](real-machines.md).

An increment of one row costs 1.4 µs in runs of 64 and 3.4 µs alone (`BenchmarkApply`), because only the last write of a key reaches
Pebble. It was 1.8 and 9.7 µs before the row cache, on another day.

Sorting a run's writes and reusing a follower's decoded requests were not measured alone. With everything on, allocation fell from 6.0 to 4.7 µs per request.

## Reads beside compactions

With 2 KiB rows and data five times the memory, read p99 was 20 to 35 ms for ten seconds after the bulk load, and then 5 to 6 ms.
Four stores on eight CPUs were paying their compaction debt. Pacing stopped at eight sublevels in level 0, so all of them
compacted at full speed. Each run loaded 800,000 orders; the figure is the median of the read p99 of the first ten seconds.

| Setting | Read p99 ms |
|---|---|
| Pacing up to 8 sublevels | 15, 11 |
| Pacing up to 40 sublevels (chosen) | 9.1, 10, 15 |
| and one compaction at a time | 19 |
| and value separation | 13 |

The runs overlap. In the first three seconds, where the debt is largest, the median was 26 and 27 ms with 8 sublevels, and 8.8, 10 and 23 ms with 40.

Pebble wrote table files 4 KiB at a time, and those system calls were 14% of store CPU here. They are now written 64 KiB at a time.

With all changes, two runs gave a read p99 of 11.4 and 20.5 ms over the ten seconds that follow the warm-up, and 224 MiB resident of 256.
The 10 ms target is still missed while the debt of a bulk load is paid on a busy machine.

## Not done, and wrong guesses

- **Value separation** cut compactions from 15% to 5% of store CPU with 2 KiB rows, but did not lower read p99 below what pacing
  gives. It changes the format of a data directory for good, so it stays off.
- **A smaller base level, or 16 KiB blocks,** changed the CPU time by less than the noise.
- **Small batches do not help the memtable.** Inserting 400,000 requests took 1.9 s in runs of 8, 2.4 s in runs of 64 and 1.8 s
  in runs of 1,024. It took 1.0 s in runs of 4,096 and 0.6 s in runs of 16,384, where the larger write set cost as much again.
- **One deduplication record for each entry** would save up to 29% of the memtable inserts. Replicas of the released version could
  not load it from a snapshot.
- **Followers reusing the leader's evaluation** needs a second round of messages, and evaluation is now only 9% of store CPU.

## What is left

Memtable inserts are 17% of store CPU, at about 3 µs for a key. A write buffer in front of Pebble, with a hash index, that
commits thousands of sorted keys at once should halve that. Scans would have to merge it in, which is why it was not built.
