# Consistent queries without row versions

## Problem

One request to one partition is a snapshot. After a hot split the same query takes several, and could show half a transaction.
Stores keep no old versions, so a query can only be checked, or keep writers out.

## Options

| Option | Result |
|---|---|
| Read twice and compare | Unsound: a balance that changes and changes back passes. Kept only where nothing else is affordable: lists of the newest rows, and dumps |
| Commit every query as a read-only transaction | Sound, but a Raft write in each partition, and it starves when the rows change faster than the query runs |
| Compare each partition's applied index | Sound and needs no write, but fails whenever the partition applies anything |
| Lock first, then read | Does not starve, but every query would block writers, and a join's keys are unknown beforehand |

## Choice

The last three in sequence: indexes, then a commit, then locks on what the failed attempt read. The locks are advisory, so safety
rests on the commit protocol that transactions already use.

A list of the newest rows cannot pass any of these during a sale: at 10,000 inserts/s, about ten rows enter its range while it runs.
It gives up only those rows, [by whole transactions](bugs/list_shows_half_a_transaction.md), and reads the ones that it returns again.

The first version had no limit on partitions. On saturated cores, `COUNT(*)` of a few hundred rows beside a stream of inserts took 0.5 s
on 256 partitions. On 4,096 it failed with 1213 and held up an insert for 4.6 s. Queries over more than 512 partitions now count as large.

## Measurements

One seller on 32 partitions takes 10,000 single-row inserts/s (`hotsplit bench flash-sale --workload insert`), with 3 stores, 2 routers
and the generators on 16 cores. sysbench sends the queries. Mean / p99 in ms.

| Query | Unchecked | Validated |
|---|---|---|
| Newest 20, 200 per second for 10 s | 2.8 / 5.8 | 4.2 / 8.3 |
| The same while other work loaded the machine | 3.9 / 9.1 | 5.5 / 12.5 |
| Newest 20 joined with their items, 20 per second for 4 s | 8.8 / 14.7 | 17.2 / 25.7 |

No query failed, and the inserts' p99 was 9.1 ms either way in the first pair of runs.

## Without a limit on partitions

That limit made the guarantee depend on the partition count, and silently. So did the limit on keys: it counted pages that were only read
ahead, and the few extra keys that each page visits.

The cause of the limit was the applied index, which changes with any write, so nearly every query in a busy group fell through to a commit.

| Option | Result |
|---|---|
| Drop the limit and keep the commit | A lookup by a secondary index would lock every writer of the table out while it prepares thousands of partitions |
| Read twice above the limit | Still a weaker guarantee that depends on the partition count |
| A last-written index for each hash of a key | Cannot tell whether a row entered and left a range |
| **Each leader logs the keys that it writes, in memory** | One read tells whether a range was touched. A lost log only means a commit |

Only the touched reads are committed. The others are checked again after that commit, so all were current at its instant. The log also replaced the
second read of a list's rows, which missed a change that was undone. A result that is too large to validate now carries a warning.

A table of 300 to 1,600 rows on 4,096 partitions and 3 stores, beside about 250 inserts/s, on 20 CPUs; three queries each, in one run:

| Query | Seconds | Longest insert |
|---|---|---|
| 20 old rows by a secondary index | 0.32, 0.34, 0.32 | 5 ms |
| The newest 20 by that index | 0.10, 0.10, 0.10 | 12 ms |
| `COUNT(*)`, which every insert conflicts with | 1.18, 1.22, 1.37 | 0.96 s |

No statement failed. The last row is the price of a snapshot without row versions: on a slower machine such a query can end with 1213.

## Elections during a wide query

`SELECT COUNT(*)` on an empty table of many partitions failed with 1213 while leaders moved. A new leader has no log of changes, and the
fallback compared applied indexes, which the empty entry of an election raises. After two partial commits the query then tried to commit on every
partition. A read now reports the index of the last write, split or merge step. It is stored with the applied index; a record without it
means the applied index, so replicas and versions that disagree only report a change that did not happen.

| 10,000 partitions on 5 stores, after a pause of one store; one run each on busy CPUs | Leader moves | Queries | Failed | Longest |
|---|---|---|---|---|
| Applied index | 1,259 | 15 | 5 | 4.9 s |
| Index of the last change | 892 | 25 | 0 | 1.5 s |

## Lists without commits or locks

From cluster version 5, [lists read at a timestamp](list-snapshots.md) instead.

The choice above collapsed once updates hit the newest orders. A list ran again after any change to its rows, chased the newer rows, which
change most, and then committed and locked on every piece. With 10% lists at 30,000 requests/s, 29 to 38% of the hot seller's requests failed.

The aim was one cut for all pieces with no lock, log entry, retry or clock. That cannot keep the promise of one instant. Let a client write a row
on piece A, wait, write one on B, and so on without end. Nothing in the cluster knows the order of those writes, so any pair of positions that a
reader picks may hold a write on B without an earlier one on A. A reader needs a clock, a pause that it can observe, or a pause that it causes.

| Option | Result |
|---|---|
| Before-images: answer as of the positions of a first round | Not built. The positions are not one instant, as above, and can split a two-phase commit. The images would only serve that cut |
| Row versions with hybrid timestamps | Not built. Atomic and in one round, and it would also give backups and read-only transactions a snapshot. But two routers' writes are in real-time order only if their clocks agree. It also changes the stored format and needs a collector |
| Row versions from a timestamp service | Not built. Exact, but every write would wait for a central service, and the controller is off the data path |
| Hold the writers for every list | Exact, and in a sale they would always be held |
| **Fix the keys in the first round, and refresh only those rows until one round reports no change** | Chosen. In a sale the listed rows stop being the newest within milliseconds, so a pause comes by itself. A hold is the last resort after 250 ms |

A list that is shorter than its limit also says that no other row matches. For that the log keeps the written values while such a list runs,
so that a write which the filter rejects is no change.

`scripts/measure.sh step 30000 --workload varied --seed N --list-ratio 0.1 --surge 1 --no-full-scan`, alternately, on 32 cores. The newer
commit also spreads the seller before the sale and applies partitions in parallel, so this is not the gain of the lists alone.

| Seed | Failed in the worst 10 s, before | Longest | Failed, after | Longest |
|---|---|---|---|---|
| 1 | 38% | 17.6 s | 0 | 0.83 s |
| 2 | 36% | 19.9 s | 0 | 0.74 s |
| 3 | 29% | 16.6 s | 0 | 0.54 s |

Three later runs failed no request either. Seeds 5 and 6, with sellers of 50,000 and 2,000 orders that the sale had to split, had longest requests
of 1.6 and 0.6 s. Seed 4 missed, with 6.3 s: the host withheld about five of the CPUs, the stores were saturated, and reads queued for the
generator's connections. The stores use about 10 of their 12 CPUs on this workload even on a quiet host.

### Read-only transactions

Validating a list at `COMMIT` fails on any busy seller. Ignoring the rows that have entered since would let the transaction see an order in one
statement and not in its list. So the transaction is placed at the instant of its first list, which needs a cursor from before that instant for
every later read. Only the list's own pieces have one. A first version exempted `SERIALIZABLE`, which turned out to be the default level.

### Planted bugs

Seeds 1 to 12 of the two list simulations, 24 runs, and the list tests of `internal/kv/kvclient`:

| Bug | Failed runs | Unit test fails |
|---|---|---|
| Accept rows that changed in the last round | 2 | Yes |
| Let several pieces change, not only one | 1 | Yes |
| Ignore prepared writes of the chosen rows | 12 | Yes |
| Leave prepared rows out of the first round | 11 | Yes |
| Ignore rows that enter a short list | 18 | Yes |
| Take a lost cursor for no change | 11 | Yes |
| Validate a later read from its own cursor | 12 | Yes |
| The key cache misses some inserts | 12 | No |
| Holds delay nothing | 12 | No |

The first two need a round that outlasts whole writes, so the unit test, which writes between any two requests, is the stronger check.

The held rate with 10% lists has not been compared with that with 1%.

## When a list ends

The list ends with the first round that reports no change, because its rows were all current between that round and the previous one. It
also ends if only one piece reports changes in two successive rounds, so one hot row never delays it. A prepared row counts as changed;
the list resolves one that is 1 s old. If a piece has applied a write and its log no longer has all the table's writes since the cursor, the list starts again.

## Repeated conflicts

After a conflict in that commit, the router prepares read locks on what the query read, runs it again and releases them. These locks only
prevent starvation, so they do not wait for prepared writes: the second result is validated like the first.
A blocked writer ends them after 1 s.
A query that still conflicts at its timeout, such as one that computes for longer, runs on a snapshot of any size.

If the attempts of a list look up different sellers or keys, the router first holds the writes of the partitions that the last one read, and runs and validates
the query on the current rows. Only after three such holds does its snapshot take whole table groups, which waits for the commits of all their sellers.

A list whose condition the stores cannot evaluate covers 512 rows, and twice those that it needed if it has to run again.
A partition without the query's cursor counts as changed only if it has applied a write since the read, so elections in idle partitions do not affect a query.
