# A seller's newest orders

## Problem

A seller's rows lie under 256 hash vectors, in key order only within each. The list must be cheap for a seller with 20 orders, and
under 10 ms for one with 1,000,000 orders on 32 partitions.

## At the store

| Option | Result |
|---|---|
| Merge 256 iterators, or one iterator with a seek for each row | Not built. 256 + N seeks at best, whatever the seller's size |
| One forward pass that keeps the best N keys and narrows its bounds to those that would displace one | Chosen. About one seek for each vector that has rows |

Microseconds for the newest 50 in one partition (`BenchmarkNewestOrders`, three runs on a busy machine):

| Orders | Always seek | Step over 8 keys first (chosen) | Step over 24 | With the list of newest keys (one run) |
|---|---|---|---|---|
| 20 | 39-56 | 25-26 | 22-28 | 25 |
| 200 | 231-306 | 164-195 | 137-196 | 155 |
| 2,000 | 817-1,033 | 605-877 | 862-1,287 | 46 |
| 200,000 | 2,497-3,014 | 1,935-2,212 | 2,331-3,593 | 86 |

The guess was that lists, at 1% of the sale's requests, would not matter. A profile gave them 13% of store CPU: every seller with a few hundred
orders pays up to 256 seeks through all levels. So a replica now keeps the last 72 keys of each seller whose scan took more than two seeks for each
row, and adds written keys to them. A list is then one lookup for each row. Only keys are kept, as a superset, so deletes and updates need no
invalidation. Filters, ascending order, later pages and limits above 64 still scan.

On a running sale the gain is small. Store CPU for each request at 30,000 requests/s, alternately on 16 cores: 139, 137 and 147 µs without the
list; 133, 139 and 131 µs with it. That is about 5%, and inside the spread between runs. Write p99 was 27, 22 and 23 ms without and 34, 23 and 48 ms
with; the cause of the two worse runs was not found. The runs were 12 s long, and a seller needs two scans before its list is used.

## At the router

Asking 32 partitions for 50 rows each would transfer 1,600 to keep 50. Hashing spreads the newest rows evenly, so each is asked for twice its share
plus 8 (11 rows), and says up to which key it is complete. If that is not enough, another round follows.

With 1,000,000 orders on 32 partitions and 4 stores, 300 lists/s beside 1,800 orders/s: p50 2.6 ms and p99 5.8 ms (one run, 16 cores, before the list of newest keys).

## A split seller

The figures above hid the cost of a list on 32 pieces: about 10 ms of store CPU. The guess was that validation, a second round, was to
blame. A profile gave 55% to the first round's scans. A piece has only 8 hash vectors, so it never took "more than two seeks for each row", and the
list of newest keys was not used where it mattered most.

One seller with 30,000 orders on 32 pieces and 3 stores; 400 lists of 20 and 100 orders a second for 3 s (`hotsplit bench flash-sale --mix
place=10,list=40 --hot-share 1 --rate 500`), servers on 8 CPUs. Three alternating runs; each row adds one change to the row above.

| Change | Store CPU, µs a request | Router CPU | List p50, ms | List p99 |
|---|---|---|---|---|
| Before | 8,279, 8,546, 8,506 | 1,521, 1,554, 1,554 | 9.0, 9.9, 9.6 | 24, 34, 21 |
| Validate by the [log of written keys](consistent-queries.md), not by reading again | 8,412, 8,432, 8,466 | 1,634, 1,641, 1,648 | 10.4, 9.9, 9.9 | 37, 27, 37 |
| 5 rows from each piece in place of 9; keep a list after one seek for each row | 5,991, 5,364, 5,731 | 1,654, 1,534, 1,594 | 5.4, 4.7, 5.1 | 33, 13, 19 |
| Send all requests from one goroutine | 5,924, 5,437, 5,637 | 1,221, 1,167, 1,201 | 4.9, 4.5, 4.4 | 15, 11, 15 |
| A piece's list holds its first 24 rows; such pages and small checks are answered in line | 2,735, 2,822, 2,795 | 1,121, 1,147, 1,127 | 2.9, 2.9, 3.0 | 11, 11, 9 |

The CPU figures include the orders and the idle cost of a sparse load. The log alone gained nothing here; it is kept because it is sound.
The profile is now flat, and most of it is sockets and wake-ups for about 47 small requests.

| Not built | Why |
|---|---|
| One request for each store | The requests for a store already share a write and a leadership confirmation. It needs a new method, and gains less as pieces spread over more stores |
| Fetch keys first, then 20 rows | A third round, because those rows still need validation |
| Skip validation for rows that were last written before the query began | In a sale the newest rows are never that old |

## Any list

The two caches above fitted one benchmark: 64 keys, 24 rows, descending, no filter, the first page. They are replaced by:

- **Runs of keys.** Any ordered scan caches the suffix range that it has read, and apply keeps it exact. Rows come from the row cache.
- **Keys before rows.** The round that fetches the rows also validates them, so it is no longer a third one.
- **Shared rounds**, in a router and at a relay on a store. See [consistent-queries.md](consistent-queries.md).

One seller with 100,000 orders on 12 one-CPU stores and 4 routers takes 1,000 writes/s, and lists of 50 (`--hot-share 1 --newest-share 0.3
--list-limit 50 --mix place=6,update=4,list=N`). The figures are the CPU time of all servers above that of the same run without lists, in ms for
each list; three alternating runs of 3 s, before the relay existed. The cluster is nearly idle, so each message pays for a wake-up: a write costs
1.3 to 2.7 ms in these runs.

| Pieces | Before, 1,000 lists/s | After, 1,000 lists/s | After, 4,000 lists/s |
|---|---|---|---|
| 1 | 0.58, 0.50, 0.42 | 0.47, 0.43, 0.41 | 0.29, 0.25, 0.26 |
| 8 | 4.4, 3.4, 3.6 | 2.0, 2.1, 1.9 | 0.51, 0.52, 0.49 |
| 32 | 8.7, 8.2, 7.6 | 2.7, 2.8, 2.6 | 0.66, 0.75, 0.66 |

The rounds of a split seller cost 2 to 3 CPUs whatever the rate, and each list beyond the first 1,000 a second at most 0.06 ms. The target of 0.3 ms is
therefore missed at these rates: two rounds to 8 stores, each with a leadership confirmation, are about 64 messages. Only more sharing lowers that, and
it costs latency. The median on 8 pieces rose from 3 to 4 ms to 5 to 8 ms.

The relay has been tested in the simulation but not timed by itself. Four busy routers share enough alone; it is meant for a thousand.

| Tried or considered | Result |
|---|---|
| One key scan for each list in a round | 100 concurrent lists scanned a cold piece 100 times, and most fell back to pages. Equal ranges now share a scan |
| Evaluate a filter on up to 2,048 cached rows while the read is planned | 12% of store CPU ran on the goroutine that confirms point reads. Now 256 rows, and the rest on a scan's goroutine, which reads the row cache as of its cursor |
| Four times the rows after each short round | A filter that accepts 2% then read several times what it needed. A page now goes on for as long as it finds matches |
| One message for each store | Not built. A round's requests for a store share a write and a confirmation already |
| Keep each seller's newest rows in every router | Not built. With 1,200 routers, far more rows change between one router's lists than a list returns |

With `--workload varied --list-ratio 0.1`, lists took about 20% of store CPU in one profile on a busy machine, two thirds of it for the rows that
filters examine. A list of 100 rows with a filter that accepts 2% has to examine 5,000, and eight pieces examine about twice that.

## A step with 10% lists

Twelve one-CPU stores at 30,000 requests/s.

| Seeds | Commit | Longest request, s |
|---|---|---|
| 1, 2, 3 | 5098f9e | 0.83, 0.74, 0.54 |
| 4, 5, 6, with `--hot-preload` 200000, 50000 and 2000 | 2a34930 | 6.3 (the host withheld 5 CPUs), 1.6, 0.6 |
| Three random ones, with `--hot-preload` 50000 | bcbb4f6 | 3.3, 3.3, 2.4 |

In the last three the host withheld 3.7, 1.3 and 0.4 CPUs on average. They were not profiled, so it is unknown whether the host, the seeds or the code made them worse.

## Concurrent scans of uncached keys

In a step with 10% lists, the hot seller's leader spent 42% of its CPU time collecting keys from the tables. A list took the cached keys when it was planned, so every
list that arrived before the first scan had ended repeated it. A scan now looks at the cache again when it needs more keys, and waits for one in progress at the same
suffix. The cache is newer than its snapshot, so it reads the keys that were written since from the snapshot. Over 256 of those cost more than the scan.

Three more delays showed in the events:

| Delay | Change |
|---|---|
| Balancing began to move the seller's partition 0.2 to 0.3 s into the step. The split waited for the cancellation and one more round | Balancing leaves a rising partition alone, and a cancellation starts a round |
| The pieces inherited that move's learners, and removed them in a step of their own, about 150 ms | One membership change removes and adds learners |
| A list waited 1 s for the moves, and then needed nine slow rounds to count as starved | Two rounds suffice from an age of 750 ms |

Longest request in s, for a step after 3 s of load. The changes were not measured apart, because the CPU time that the host withheld mattered more.

| Build | Withheld | Seed 1 | 2 | 3 | 4 | Others |
|---|---|---|---|---|---|---|
| 0ed710c | Up to 1% | 3.0 | 3.0 | 1.7 | | |
| With [overlapped misses and fewer checks](store-cpu.md#cache-misses-and-followers-checks) | Under 1% | 2.2 | 2.4 | 1.1 | | |
| With shared scans | Up to 1% | 3.0 | 2.3 | 0.9 | 2.7 | 1.5, 1.7 |
| With the last two changes of the table | 2 to 5% | 3.0 | 2.8 | | 2.7 | |
| The same after 8 s of load | 2 to 5% | 1.1 | 1.9 | | 1.3 | |
| The same after 3 s and 8 s | 12 to 23% | 4.0, 3.6 | 3.5, 2.5 | | 2.3, 2.3 | Up to 31,000 failed |
| After 3 s; with balancing postponed | 7 to 29% | 2.8; 4.4 | 4.0; 2.1 | | 2.9; 2.2 | Up to 153,000 failed |
| With all changes, after 3 s; 8 s | 8% | | | | | 0.98, 2.6, 0.85; 0.97, 0.79, 0.89 |
| With all changes, after 3 s | None | 0.92 | 2.2 | | 1.2 | |

## A filter's column beside the keys

With 10% lists on an unsplit hot seller, filters took 36% of its leader's CPU time: about 0.7 µs for each examined row, in the lookup, its cache misses and the evaluation.
Their constants differ, so no result can be shared.

| Option | Outcome |
|---|---|
| A faster evaluator for `column < constant` | Not built. Evaluation is 14 of the 36 points |
| Apply stores the column beside each key | Not built. The run of an index cannot find a row's entry, and every write would be decoded |
| Lists store the number as they read each row; an update invalidates one of 1,024 slots of its partition | Chosen. It serves both kinds of run, and an insert costs nothing |

`BenchmarkFilteredList`, the newest 50 of a filter that accepts 2%, took 1,079 µs without the column and 105 µs with it, in one run each.
The first version gained nothing in a real sale: it took the filter's first comparison, which for a later page is the bound on the key. It now skips the index's own columns.
In one profile the examination of cached keys then fell from 36 to 19%. What remains is the returned rows, and deep pages, whose cells a list fills only 256 at a time.
A short string or `ENUM` value is cached as the hash of its collation key, which serves only `=`; that was tested but not timed.

Three stores on four shared CPUs, 6,000 requests/s for 11 s with 95% on one seller and 10% lists; alternating runs with seeds 1 to 3. The leader's CPU seconds were 9.8, 9.9 and 8.6
without the column, and 8.3, 8.3 and 7.7 with it. Those builds also differed in the [changes for contended locks](lock-handoff.md). That is far from what a step at 45,000 requests/s needs:
until the seller is spread, its leader is offered about twice its CPU time.

## What lists share

| Where | What is shared |
|---|---|
| In a router | Concurrent lists of one seller and table share their rounds and their rows, whatever their index, filter, limit or page. While lists overlap, three rounds are followed by a pause of three times their duration, at most 25 ms |
| At a store | A piece that answers over 500 rounds a second asks the routers to forward that seller's lists to a relay: the leader of one piece in 16, which runs them as one router would. A router with more than 8 such lists in progress keeps them, and repeats any that the relay fails, as it does those above 512 KiB |
| In a store's memory | The keys that ordered scans have read, merged over the 256 hash vectors and kept current by every write. Lists that need the same uncached keys share one scan. Beside the keys is one column that filters compare with a constant, so they skip most rows unread. They take a sixth of the row cache's memory, and the least recently read are evicted |
