# Spilling to disk

## Problem

A statement has 256 MiB at its router, and every operator held decoded rows: 32 bytes for each value. At a million orders, the totals of each order, the top three of each seller
and a sorted export failed with error 3170, and so did a frame `CURRENT ROW AND UNBOUNDED FOLLOWING`.

## Design

Everything is built on the external sorter of bulk loads, now `base/spill`. Its files are unlinked at once, so no error, `KILL` or crash needs a cleanup.

| Operator | On disk | Rejected |
|---|---|---|
| Sort | Above 2,048 rows, encoded rows under keys whose bytes have the order. JSON keys are decoded for each comparison | Comparing decoded rows throughout: the collector follows every value, and a radix sort is impossible |
| `GROUP BY` | The groups so far stay. Rows of further groups are sorted, with their aggregates' operands, and merged with those | Writing partial states: sums of doubles would change with the memory, and each aggregate needs an encoding |
| `DISTINCT`, set operations | The keys so far stay. Further rows are sorted by key, and the survivors again by position | One sort: `DISTINCT` over an index must keep its order |
| `COUNT(DISTINCT)` | Further values are sorted under the number of their accumulator | |
| Window | One sort for each function; a partition is an array of pages, six of them cached | |
| Frame to the partition's end | One backward pass stores each suffix's result | The queue of a sliding frame takes over 100 bytes for each row |
| Hash join | One sorted run with blocks of 1 KiB, whose first keys stay in memory | Partitioning both sides: it is faster, but loses the order of the outer rows, and cannot serve a correlated subquery |

So an operator returns the same rows in the same order with any memory, except `INTERSECT` and `EXCEPT`, and the last digits of `SUM(DISTINCT)` of doubles.
One connection of every conformance test sets `hotsplit_operator_memory = 300`, which spills after a row or two.

## A second goroutine

Above a 24th of the statement's memory, a sort hands its buffer to a goroutine that sorts and writes it, and fills a second one. Both count against the operator's 64 MiB,
so a sort now reaches the disk at 11 MiB of pairs instead of 32. When memory is short, it waits for that goroutine and frees both. The last merge also runs on a goroutine, two blocks ahead.

Each goroutine takes its own turns in the bulk class. Sharing the statement's task would let one run unpaced while the other waits for a turn.
Sorts by JSON stay on one goroutine, because their comparison has state, and so do the merges of rows above 64 KiB.

## Sorting small groups early

The totals of each order filled the hash table with groups, and then sorted the other rows anyway. Lookups took 0.4 s, and sorting the held groups another 0.5 s.
The table now stops growing at 16,384 groups if those had under four rows on average, and consecutive ones.

A sample alone is unsafe: a key such as `id % 100000` starts a group with each of its first rows, and would then sort the whole table instead of holding 100,000 groups.
So the keys must be a prefix of the primary key with all partition columns, and no aggregate may take a string.
The remaining risk is a huge group after the sample. Its rows are then sorted, which takes time and temporary space. That case was not measured.

## What went wrong

- The sorter merged all runs into one whenever it had too many, which is quadratic with the small buffers of a crowded router. It now merges in levels.
- To bound its memory, the index keeps 128 bytes of each block's first key. Join keys padded with zeros shared those, so each probe read the file from its start,
  and a test of 40,000 rows did not end in ten minutes. The keys now start with their hash.
- The first hash table held decoded rows with all columns, and spilled at 64 MiB. Its probes on disk took 6.8 s, a third of it to decompress blocks of 2 KiB, and the join of a million orders
  to two million items by another key took 16 to 17 CPU seconds. With encoded rows, only the named columns and 128 MiB it takes 5.9 to 6.5. MySQL takes 1.6.

## Still in memory

`GROUP_CONCAT` and JSON aggregates, `DISTINCT` in a window function, the rows of a bounded sliding frame, a recursive query's rows, and the result of an `IN` subquery that is no semi-join.
The index of a spilled join takes about 6% of its file before compression.

[Joins at the stores](joins-at-the-stores.md) has the times.
