# The computing in a list and in an order

## Problem

A step with 10% lists missed its gates at 45,000 requests/s, at 430 µs a request against 270 without lists. The fixes of cluster version 5 were also
[suspected](cost-of-fixes.md) of making the plain step 2 to 12% dearer. [Views](list-views.md) deal with the lists of a split seller; this entry is about the rest.

## Method

Three one-CPU stores and a router, with 2,500 sellers, on four CPUs of a busy 32-vCPU AMD EPYC. `perf record -C` sampled them at 1 kHz for 7 s, and the figures are µs for each request
of the whole mix. One build's total varied by 20% between runs. "Side by side" is two clusters on the same CPUs at once, which is steadier.

| µs a request at 52b78ada: stores + router | Plain, 9,000/s | Varied with 10% lists, 6,000/s |
|---|---|---|
| All | 113 + 72 | 210 + 121 |
| Apply; of that, memtable inserts | 36; 18 | 54; 20 |
| Lists, without the kernel | 1 + 2 | 23 + 17 |
| Scans and validation of an order's items, for 13% of the varied requests | | 7 + 10 |
| Growth of new goroutines' stacks | 1 | 4 |

- **The fixes are not in the profile.** Against 088bac11, no function of the plain load had grown by more than 1.2 µs, apart from renamed ones.
- **Lists are a quarter of the difference between the loads.** The varied load also has rows of about 450 bytes, an index, and transactions that read a range.
- Three stores split the hot seller only three ways, so these runs understate what a wide seller cost.

## Roofline

These are estimates. A list of 60 rows of 450 bytes is two messages of 27 KB and two small ones, about 60 µs in the kernel. Its rows are copied four times in user code, and each costs
two cache misses that can overlap, which makes 20 µs. So 80 µs is the limit. With cached keys and cold processor caches the store takes 30 to 38 µs for 50 rows (`BenchmarkListsOfManySellers`),
and the router about 100 µs for the statement and its rows. A list that scans the tables costs the store about 100 µs more.

An order needs three searches of the memtable on each replica: its rows, its deduplication record and the partition's applied index; the feed adds a fourth. A search takes 1.1 µs
with its path cached, and took 4 to 5 µs.

## Changes

The first five were measured together, and each has its own part of the profile. Each cell has its runs in order.

| Change | Part | Before | After |
|---|---|---|---|
| Scans and queued reads run on reused goroutines | Stack growth | 6.0, 5.4 | 1.1, 1.3 |
| A small seller's keys and rows are cached too, an index scan uses the row cache, and pages are built in pooled memory | Lists in the stores | 23.7, 26.4 | 20.1, 21.2 |
| Integers and dates are encoded without their text, and a connection keeps its small buffer | Rows in the router | 7.4, 9.1 | 5.1, 6.0 |
| Routes and replicas are searched by 8-byte abbreviations, eight ways at each step | `BenchmarkFind`, 60,000 routes, ns | 1,528, 2,978, 1,865 | 1,097, 991, 1,228 |
| Pooled candidates, and fewer misses in apply's caches | Not separated | | |
| All five, side by side, varied | All servers | 414, 373, 371 | 388, 368, 362 |
| A filter's column survives deep lists; 90% on one seller | Lists in the stores | 21.3, 17.1, 18.8 | 12.9, 14.0, 12.9 |
| Huge pages for the memtables, plain | Skip lists | 25.8, 27.8, 30.2 | 18.4, 19.9, 20.1 |
| The same with twelve stores at 60,000/s on an idle machine | Stores | 136, 133, 131 | 131, 128, 127 |
| | Read p99, ms | 4.7, 4.4, 4.4 | 4.9, 4.1, 4.2 |

**Small sellers.** They were not cached, because one scan is cheaper than a seek for each uncached row. Now the scan also fills the row cache, and a list that meets an evicted row scans again.
Once the key cache is half full, a cheap scan is cached only if it is repeated. The first version always waited for the repetition, which doubled the scans of a short run.
With 10,000 uniform sellers and 256 MiB of memory, lists took the same share of the stores' time before and after, in two runs.

**Deep filtered lists.** A view passes a list that needs more rows than it holds to the pieces, which examine about 4,000 rows each. Counters showed that 40 to 95% of them were read from the row cache
despite the [cached column](ordered-scans.md#a-filters-column-beside-the-keys): a list filled only 256 cells, 1,024 slots let the updates between two lists invalidate most, and a divided run lost its cells.
A scan now stores its cells afterwards, with the update count of its plan. Such a partition gets 8,192 slots.

**Huge pages.** They were [removed from the heap](router-cpu.md#the-tail-huge-page-faults-in-the-stores) because a first touch stopped a store for 7 to 9 ms. Marking the whole heap again gained in the skip lists,
and hardly in the row cache. So only the memtables get them, and a goroutine without a Go processor populates one page for each 512 KiB of batches, ahead of apply. This reads two more private fields of Pebble, which a test pins.
Resident memory rose by up to 27 MiB in the short runs. Populating at the start would make every idle store 128 MiB large, and `khugepaged` alone would need minutes.

## Not built

| Option | Bound, µs a request | Why not |
|---|---|---|
| A ceiling for each seller, so that an ordinary order needs no seek | 4, less 1 for raising it | It needs a scan to load, which loses with millions of sellers, and a mistake would double a row |
| The leader skips the validation of a range that its log shows unchanged | 5 of the varied load | Replicas must agree on the keys that a validation has visited |
| Metadata written only when a memtable is flushed | 7 | Pebble rotates memtables by itself, and one missed rotation would apply entries twice |
| Ranges of `UPDATE` and `DELETE` in the templates | 6 of the varied load | The scan, the lock request and the validation would remain |

## Result

Twelve one-CPU stores and four routers on an idle 32-vCPU machine. 71ca9f96 also has the other changes since 52b78ada, among them views and datagrams. No answer was wrong.
The host withheld about half a CPU in the first run of each cell, and almost none in the others.

```console
$ scripts/measure.sh step 60000 --seed 811 --no-full-scan --timeout 3s --hold 9s    # to 813
$ scripts/measure.sh step 60000 --workload varied --seed 701 --list-ratio 0.1 --surge 1 --hot-preload 50000 --hold 9s --no-full-scan --timeout 3s    # to 703
```

| | Held | CPU µs a request | Of that, stores | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| Plain, 088bac11 | 3 of 3 | 280, 273, 272 | 144, 136, 135 | 6.8, 5.3, 5.2 | 20, 16, 15 |
| Plain, 71ca9f96, alternately with it | 3 of 3 | 268, 264, 265 | 132, 127, 127 | 6.1, 5.0, 4.7 | 21, 17, 17 |
| 10% lists, 89a38e79, without huge pages | **0 of 3** | 407, 393, 379 | 215, 201, 203 | 442, 3,015, 1,098 | 2,196, 1,425, 479 |
| 10% lists, 717cf705, with them | **0 of 3** | 403, 334, 408 | 209, 174, 214 | 983, 14, 3,015 | 1,901, 63, 991 |
| 10% lists, 71ca9f96 | **0 of 3** | 377, 337, 400 | 197, 173, 204 | 42, 24, 2,753 | 1,475, 176, 1,008 |

## What stands in the way

At 60,000 requests/s, the ten CPUs of the routers have 167 µs for a request, and the stores 200. The two runs that served the whole load took 159 and 163 in the routers, and 174 and 173 in the stores.
The others had a write p99 of 0.7 to 1.7 s in their first second, before any seller was hot. So the varied load needs less CPU time in both tiers, by an estimated fifth.
Outside the kernel and the skip lists, no function has 3% of either profile.

With seed 703, reads rose to 3 s late in the hold in two runs. The cause was not traced. A lead: a view that misses too often ends for 2 s, and its lists then all go to the pieces.
