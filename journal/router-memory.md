# Router memory

## Problem

Only sorts, joins and groups were counted. One `SELECT` of 1,000 large strings took a router to 11 GiB, 20 `IN` lists of 7 MB to over 12,
and 300 open transactions of 15 MB to 6.4.

## Options

| Option | Result |
|---|---|
| Refuse statements while the heap is large | The heap is known only after a collection, and the refusal hits small statements too. Not built |
| One atomic counter for every buffer | A shared cache line on each statement. Not built |
| An account for each connection, which reserves from the shared budget above 16 KiB | Chosen |

A transaction is charged after each statement. If it no longer fits, it is rolled back with 1213, because undoing the statement
would not release the rows that it read, and no other error may end a transaction.

## Measurements

Peak resident memory in MiB of a router with `--memory 1GiB` on 4 shared cores, one run each. A peak includes what the runtime had not
yet returned after the previous row.

| Load | First version | Final | Change |
|---|---|---|---|
| One query with 1,000 strings of 16 MB | 338 | 302 | |
| 100 queries with 10 such strings | 1,284 | 760 | Reserve before `REPEAT` allocates |
| 20 `IN` lists of 7 MB | 3,449, in 17.6 s | 456, in 1.6 s | Stop compiling the list at the first error |
| 300 transactions of 15 MB | 829 | 599 | |
| 200 reads of 60 rows of 1 MB by key | 7,721 | 825 | Charge each response of a multi-key read |
| 50 products of two lists of 310 values | 2,040, in 54 s | 825, in 1.9 s | Charge the key ranges; 44 are now refused |
| 300 slow readers of a 120 MB table | 1,131 | 757 | Charge the pages that a scan reads ahead |

The first guess, that the syntax tree of an `IN` list was the cost, was wrong: the statement had already been refused, and the compiler
went on to build a million comparisons of placeholders.

A point read on another connection never failed in these runs, but waited up to 0.7 s for a CPU in the final ones.

The order mix at 6,000 requests/s, alternately before and after, cost 110, 85 and 79 against 118, 94 and 75 µs a request in the router, on
a machine whose load varied more than that. In a profile, the accounting is 0.6% of the router's samples.

## Other budgets, and the stores

The loads above except the last, and five more, ran against three budgets. Peaks are in MiB, one run each.

| `--memory` | Peak | Exceptions |
|---|---|---|
| 2 GiB, the default | 1,613 | |
| 1 GiB | 884 | |
| 256 MiB | 213 | 335 for 300 lists of 50 rows of 1 MB; 258 for 2,000 reads of one such row |

Stores with `--memory 256MiB` reached 216 under 3,000 updates of a 1 MB row with one store paused, and 237 with 1,000 such clients. Bursts of large
reads took them to 394, and failed point reads on the same router: up to 128 MiB of replies queued on its connection. Such reads now wait for the
connection before they run. For 200 reads of 60 rows of 1 MB, that cut the peak from 326 to 221, and the longest point read beside them from 1.1 to 0.26 s.
300 lists still reached 357, and delayed a point read by 2.6 s.

## Lists of large rows

Three stores with `--memory 256MiB` and a router with 2 GiB shared 8 CPUs. Six sellers had 60 rows of 1 MB each. Peaks are in MiB.

| Load | Before | After | Cause and change |
|---|---|---|---|
| 1,000 lists of 3 rows | Store: 392 | 236 | A list relay limited its rows but not their bytes, and copied each result twice. It now returns large lists to the router |
| 300 lists of 50 rows, or 200 reads of 60, also through six routers | Store: 255 | 228 | The reads in progress grew with the CPU count. Large ones now reserve their expected size, and the scan limit follows the memory too |
| 2,000 lists of 50 rows | Router: 3,301 | 1,749 | A fetch of 8 MB was charged only at its end. Each page is now charged |

The first two changes were measured together. The 357 above did not recur on 8 CPUs. The price of the third is that a router now refuses
40 to 80% of the 300 lists with error 3170, where it had served nearly all.

The lists of one round find together that their rows are too large, and each then reads every piece. Reserving 8 MiB before that cut a router with 256 MiB from
up to 589 to 303, and one with 1 GiB from 1,055 to 789.

Two overshoots remained, both under the 1,000 lists. A router with 256 MiB reached about 420, probably as garbage of refused statements. And one store reached 253, 261 and 296
in three of about 40 bursts. The guess was the first replies of many partitions, whose size is not yet known. But the 261 was with every read deferred behind a backlog of
4% of the memory, so that change was dropped.

## Replies that no account covered

A heap profile, taken after a forced collection whenever resident memory passed a threshold, showed that the guess of garbage was wrong: 140 to 310 MB of the
router's reply frames were live. The guess about the store was right, but six sellers have too few partitions to show it. With 40 sellers of four pieces and
eight rows of 1 MB each, two bursts in five exceeded the budget, with 40 to 77 MB in send queues. Deferring reads earlier had not helped, because they all
start before the first reply is queued.

| Holder | Change |
|---|---|
| A fan-out collected up to 64 pages before any was charged, and kept late replies after its timeout | Charge each page on arrival, and cancel the pending calls |
| An unordered scan read 16 batches ahead before its first charge, and its slice kept delivered batches | Charge them on arrival, to an account of the scan |
| Read sets, resume keys and frontiers aliased pages whose rows were dropped | Above 64 KiB, compute the digest at once and copy the keys |
| The rows of shared list rounds, also in a relay, belonged to no connection | Charge the group. After a refusal each list reads pages under its own account |
| A pooled execution aliased its last row | Clear it |
| A global index scan charged up to 512 rows after reading them all (read, not measured) | Charge each response |
| A store queued the first large reply of every partition | Discard such a reply if its connection has a backlog, and defer the read |

Three stores and a router, each with 256 MiB, shared 8 CPUs. Figures are peak resident MiB (`VmHWM`, reset before each burst). The changes were measured
together, and the ranges after them include versions that differ only in the charge of shared rounds.

| Load, with 1 MB rows unless stated | Router before | After | Fullest store before | After |
|---|---|---|---|---|
| 1,000 lists of 3 rows, six sellers | 178 to 216 | 171 to 192 | 214 | 214 |
| 1,000 lists of 50 rows | 267 | 184 to 207 | 207 | 215 |
| 1,000 lists of 3 to 7 rows, 40 sellers | 188 to 306 | 182 to 202, final version | 286 | 233 |
| 1,000 ascending scans of 3 rows | 491 | 186 to 203 | 217 | 215 |
| 1,000 unordered scans of a seller | 593 | 187 to 206 | 227 | 215 |
| 1,000 reads of 10 rows by key | 249 | 227 to 234 | 209 | 211 |
| 2,000 point reads | 180 to 251 | 183 to 190 | 267 | 231 |
| 100 KB rows: 1,000 ascending scans of 50 rows | 430 | 189 to 205 | 214 | 212 |
| 100 KB rows: 1,000 unordered scans | 307 | 186 to 187 | 214 | 216 |

The three loads under "Problem" now peak at 138, 167 and 183, and both loads of updates of a 1 MB row at 212 in the stores. The reads by key together with the lists of
40 sellers reached 249. 20,000 lists of small rows took 1.2 s before and after, in three alternating runs each. No small read beside a burst failed after
the changes, but one waited 1.3 s.

Three ways to charge the shared rounds were tried:

| Option | Result |
|---|---|
| The connections' budget | Lists of unsplit sellers filled it and ended the rounds: 61 to 799 of the 1,000 lists of 3 rows were served, against 745 to 846 before |
| First an allowance of a quarter of that budget, then the budget | 441 to 994 served, but 40 sellers took the router to 280 |
| The same, with the part above the allowance counted twice | Chosen: at most 202. Of the lists of 3 rows of 40 sellers it serves 269 to 504, against 250 to 938 before, and of those of 5 rows 10 to 17, against 274 |

The first runs used a plain `go build` by mistake. With cgo, Pebble allocates its cache outside the Go heap, and stores reached 405 with 20 to 77 MB of live heap. That is not fixed.
