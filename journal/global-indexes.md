# Global secondary indexes

## Problem

A local index needs a seek for each hash prefix. On 2,000,000 orders a lookup by payment reference took 686 ms, an UPDATE by it was
refused with 1197, and a unique key without the partition columns with 1503.

## Decision

The entries are the rows of a derived table in a group of their own, and the router writes them in the row's commit. Splits, moves,
locks, lists and validation then apply to them unchanged. Only this design was built and measured; the others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Catalog | The entry table is derived from the index | A hidden table: every ALTER, RENAME and listing would have to handle two |
| Entry columns | The table's positions, NULL where not stored: one byte each | A projection: filters and decoders would need a mapping |
| Hash vector | First column, then a hash of the whole key | All columns: a buyer's list would visit one vector for each order |
| NULL in the first column | No entry | One: unpaid orders would be the hottest value |
| Build | Push the schema, then backfill in validated batches | A delete-only state: a partition accepts one version, so no older write follows a newer one |
| Drop | Make it non-public, fence its partitions, then remove it | One step: an old router could read entries that nobody maintains |
| Rows read through the index | Validated as one-key ranges | Row checks: a locking scan could not forget them when it repeats |

## CPU of an order

The target is 1.7 times the CPU of an order without the index. At first a one-row insert took 3.0, 3.4 and 3.3 times as much: one log entry
had become a prepare, a commit, a resolution and the deletion of the commit record. Since then those deletions are batched, and a resolution
releases the row locks ([row-locks.md](row-locks.md)); the two were not measured apart.

`BenchmarkGlobalIndexCost`, 8 CPUs, µs of all servers with / without one unique global index, six runs that alternate between the two builds.
A dash is a phase that the run's time limit cut off. The other 24 CPUs were busy, most in the first runs.

| Build | One-row insert | Order with two items, in a transaction |
|---|---|---|
| Current | 643 / 238, 547 / 188, 497 / 176 | 1,024 / -, 899 / -, 801 / 494 |
| Resolutions to one partition batched | 612 / 189, 489 / 191, 434 / 170 | 941 / -, 837 / 500, 787 / 464 |

The batching saved 5 to 13% of an autocommit insert. It does not apply to a transaction, whose resolution names its lock owner; it needs several commits of
one router on one partition at once, which a large cluster lacks; and it holds the entry's lock for up to one more log write. It was removed.

The roofline is one more replicated write, at most the 176 µs of a plain insert. The index adds 307 to 337 µs to an order, about 1.8 times that. Each replica
applies three requests instead of one, and nine keys instead of three: the entry, a second deduplication record, and a set and a delete of both the fragment
and the commit record. Even at the roofline, a one-row insert would be near 2.

| Profile of orders with the index | Share |
|---|---|
| Router: system calls, nearly all socket writes | 40% |
| Router: scheduler; resolutions; deriving the entry | 10%; 6%; 4% |
| Stores: applying, of which memtable inserts 14% and prefetching absent keys 13% | 48% |
| Stores: receiving frames; the log writer; scheduler | 21%; 11%; 11% |

### The target is missed on later code

A fresh cluster for each run, 4 CPUs of a busy machine, data on tmpfs, 10 s of orders with two items; µs of all servers, three alternating runs:

| Clients | Without | With a unique global index | Ratio |
|---|---|---|---|
| 64 | 441, 431, 471 | 1,191, 1,132, 1,094 | 2.7, 2.6, 2.3 |
| 8 | 1,084, 1,110, 1,253 | 2,728, 3,069, 3,079 | 2.5, 2.8, 2.5 |

So the ratio does not depend on the number of clients, and the build's compactions were a wrong guess. Commit 0ed710c, before the new
parser, cost the same within the noise: 991 to 1,227 µs with 64 clients, and 2,333 to 3,718 with 8, against up to 3,702. Why the earlier runs gave 1.7
was not found; they had 8 CPUs and a disk. An index that is not unique needs no lock, and took 922 and 2,770 µs in one run.

| Share of a store's profile | 64 clients, without | With | 8 clients, without | With |
|---|---|---|---|---|
| Applying | 37% | 34% | 18% | 30% |
| System calls | 13% | 9% | 20% | 15% |
| Scheduler | 11% | 8% | 12% | 13% |
| Lock requests | 8% | 9% | 6% | 7% |
| Raft messages; the log writer | 6%; 6% | 6%; 5% | 9%; 11% | 8%; 12% |
| Prefetching absent keys; flushes and compactions | -; - | 6%; 6% | -; 16% | 7%; - |

The shares barely change, so no function is at fault: an order makes more requests. It takes a lock for the entry, and three replicated writes instead of one.
Only a commit protocol with fewer writes would reach 1.7, such as one that sends a resolution with the partition's next write. That was not built.

## Lookups

A lookup by a unique value read the entry, read the row, and then validated both; an `UPDATE` prepared its read of the entry. But a row that has the value
proves the entry. Validating only the row saves the query a round trip, and lets the update commit in one partition.
On 2,000,000 orders the medians were 2.1 and 4.3 ms before, and 1.3 and 2.1 ms after. The second run had 24 CPUs instead of 8, and its data on tmpfs, which favours the
update. A buyer's list, which did not change, took 2.6 ms in both.

On 20,000,000 orders the medians are 1.3 to 1.6 times as high. The servers were still using 14 CPUs then, 10 s after the load, presumably for compactions.

## Building under load

A backfill costs 115 to 137 µs of CPU for each row, 37 µs for a local index, in lookups and inserts of random keys on three replicas. Its profile has no peak. At full speed it
saturates the stores. `BenchmarkCreateIndexUnderLoad`, 2,000,000 orders, 8 CPUs, 8 clients, one run each:

| Pacing | Checkouts/s before | During a local build | During a unique global build |
|---|---|---|---|
| None | 1,209 | 181, for 11 s | 236, for 38 s |
| Each worker pauses as long as its step took | 1,193 | 303, for 14 s | 367, for 49 s |
| One step at a time, then a pause of twice its duration. Chosen; a later build | 2,343 | 2,133, for 66 s | 804, for 172 s |
| The same on another machine, data on tmpfs | 1,634 | 2,156, for 76 s | 797, for 184 s |

Pauses alone barely help, because the other workers take the freed CPU time. The rate before includes the compactions of the load, and that of a global build includes
the checkouts' own two-phase commits. Against the 10 s after each paced build, 2,895 and 1,179/s, the checkouts kept 74% and 68%.

In those 10 s an order cost 1,030 µs without the global index and 2,991 µs with it. That is 2.9 times, against 1.7 with 64 clients and an empty table. Less
batching and the build's remaining compactions may both contribute; they were not measured apart.

## Failures

The differential test found that the stores counted entries as affected rows, and that a commit could not push the entry table's
schema when it had written entries without reading any. The second also made the backfill repeat for ever.

The chaos workload found no violation in 16 kinds of fault (235 audits, 689 writes, 26 builds and drops). With a planted bug, in which an update by key
skipped its covering columns, it reported one after 4.6 s.
