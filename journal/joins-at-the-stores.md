# Joins at the stores

## Problem

An order is stored beside its items, but the router looked up each order's items, or read both tables whole. On a million orders and four CPUs, the join took 16.8 s
and the orders without items over 45 s. MySQL 8.4 took 2.5 and 2.2 s.

## Design

A scan can carry a chain of joins. For each row, the store reads the other table's rows under the same hash vector and key prefix, with one more iterator that mostly steps.
No boundary divides a hash vector, so splits, merges and moves need no handling: a page resumes by the scanned key, as any other.

| Part | Choice | Rejected |
|---|---|---|
| When | Only at a snapshot's timestamp, outside a transaction. A query starts at the router, and restarts on a snapshot after 20,000 keys | Always: cursors, digests and the commit's validation would each need to cover several tables, for queries that are fast already |
| Expressions | The existing code, on a schema that has the columns of all tables | An operator that names a table: it would change the log's format |
| A row with very many matches | A first pass measures them. Above 1 MiB the store returns the row itself, and the router joins it | Resuming within a row needs a position in each table. Refusing would make the answer depend on the data |
| Other tables' versions | The request has their definitions. A newer version is refused until the router has checked that its own was current at the timestamp | |
| Top rows of each group | Each page keeps the rows whose rank within the page is in the bound | Numbering at the stores: a seller spans pages and partitions |

The other tables' prepared writes block a page as the scanned table's do. The simulation's bank reads its balances only through such a join.

## Results

`scripts/measure-reports.py`: a million orders of 1,000 sellers, the largest with a tenth, and two million items. All checksums equal MySQL's.
The machine had 32 CPUs and a load average of 40 to 100, so these are indications, and the runs did not alternate. Cells are seconds / CPU seconds of all servers.
MySQL runs a query on one CPU, so its CPU seconds are about its time on an idle machine.

| Report | MySQL 8.4, CPU s, 2 runs | Three stores and a router on four CPUs, 2 runs | Twelve stores with two CPUs each, 3 runs |
|---|---|---|---|
| Join, grouped by status | 5.5 to 5.9 | 1.2 to 1.5 / 3.8 to 4.7 | 0.57 to 0.63 |
| Without items, `NOT EXISTS` | 2.1 to 2.3 | 0.65 / 2.0 | 0.28 to 0.30 |
| The same by `LEFT JOIN` | 3.2 to 3.6 | 0.8 / 2.3 to 2.5 | 0.32 to 0.38 |
| Top three of each seller | 1.7 to 1.8 | 0.4 to 0.6 / 1.1 to 1.9 | 0.15 |
| Totals of each order | 1.0 to 1.1 | 4.6 to 6.0 / 6.7 to 8.5 | 3.6 to 4.0 |
| Sorted export of 600,000 rows | 1.1 | 2.2 to 2.3 / 3.0 | 1.9 to 2.3 |
| Sum of the remaining rows | 9.2 to 10.2 | 2.9 to 3.0 / 3.7 to 3.9 | |
| `COUNT(DISTINCT)` | 1.0 to 1.1 | 1.3 to 1.4 / 2.5 | |

With only the external sort, the top three took 1.8 to 2.1 s, and 2.4 to 2.9 CPU seconds.

### Ten times the rows

One store with one replica and 2.2 GB, and a router, on four shared CPUs; single runs in this order, with compactions of the load still pending. MySQL was not run.

| Report | Seconds / CPU seconds | Router's peak memory so far, MiB |
|---|---|---|
| Join; without items | 58 / 60; 48 / 40 | 118 |
| Top three | 19 / 12 | 118 |
| Export | 57 / 38 | 190 |
| Totals; `COUNT(DISTINCT)`; remaining rows | 82 / 87; 27 / 39; 42 / 48 | 346 |

The hash join was killed after over a minute. The joins grew 13 to 20 times, and a profile of their first seconds had no join at all. Before a query restarts on a snapshot, it counts
up to some 500,000 keys to choose between lookups and a scan. But a batch ended only after 128 KiB of results, which a count never has, so it read each partition to its end.
Such a batch now ends after 32,000 keys, which gave 41 / 42 and 22 / 26. Both tables above precede that fix.
Three later runs on twelve stores were all slower, also the reports that it cannot affect, so they show only the noise: the join 0.76 to 0.92 s, without items 0.28 to 0.31,
the top three 0.20, the export 2.6, and the totals 6.0 to 6.3.

### Less work on the statement's goroutine

Three later changes, each row with those above it. Four routers shared three stores and four CPUs, and took the queries alternately, three runs each.
Other work shared the machine (load average about 50). Cells are seconds / CPU seconds of the router and the stores. All checksums were equal.

| Build | Totals | Export |
|---|---|---|
| Before | 4.79, 4.35, 4.47 / 6.8, 6.2, 6.4 | 2.48, 2.26, 2.13 / 3.4, 3.1, 3.0 |
| [Runs are written and merged on a second goroutine](spilling.md#a-second-goroutine) | 4.12, 3.67, 3.92 / 6.9, 6.1, 6.4 | 2.09, 1.77, 1.70 / 3.2, 2.9, 2.7 |
| `%`, `DIV` and `/` without `big.Int`, which the totals do not use | 4.24, 3.79, 5.01 / 6.9, 6.3, 6.8 | 1.87, 1.78, 2.50 / 2.7, 2.7, 3.0 |
| [Small groups are sorted early](spilling.md#sorting-small-groups-early), which the export does not use | 2.96, 2.98, 3.90 / 5.6, 5.4, 5.5 | 1.51, 1.92, 2.47 / 2.4, 2.9, 2.8 |

The second goroutine takes 0.6 s from the totals for the same CPU time, and the early sort about 0.8 s and 0.9 CPU seconds. The export's gains are within the noise:
the division had 0.16 s of a run in a profile, and these runs cannot resolve that. Two earlier series were disturbed by other measurements. From the first build to the last,
the totals went from 4.8 to 6.5 s to 3.6 to 4.0 in one, and from 3.8 to 7.5 to 4.0 to 9.3 in the other. Neither showed a gain of the export.

## What is still slow

Both reports still miss MySQL's 1.0 and 1.1 s, by three times and by about 1.7.

The totals keep the statement's goroutine busy for 2.45 s. Its profile is flat: 0.15 s or more each for decoding rows, evaluating, the hash lookup, encoding for the sort, decoding again, aggregating and formatting.
MySQL reads the totals in the order of its primary key, while hashed rows must be sorted.

I had assumed that the router also bounds the export. Its goroutine uses only about 1 s. The first row comes after 1.4 s, of which the stores' scans take about 1.1 CPU seconds,
nearly one after another. The router and the client then take 0.6 s for the rows. So the next step is to scan partitions in parallel into sorted runs, with the position in storage order as the last sort key.

- **Failed:** letting the stores send groups of two rows instead of those rows. The router still took 3.6 CPU seconds instead of about 4, and all servers 6.9 to 7.8 instead of 5.4 to 6.6,
  because each group is several protobuf messages. A packed encoding of groups is untried.
- A scan reads one batch ahead in each partition, so one that returns most rows keeps about one store busy.
- `READ ONLY` and snapshot transactions join at the router, because they record their reads for a later write.
