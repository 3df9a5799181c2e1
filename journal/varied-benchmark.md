# A benchmark that varies

## Problem

The cluster held its own sale and collapsed just outside it: with 8% lists of 50 rows, rows of 1 KiB, and deletes of the newest orders,
11 to 22% of the requests failed. The caches had been sized to the benchmark's constants (24 rows, 64 keys, no filter).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to keep constants from fitting | `--workload varied` draws ten parameters from the seed and prints them as flags, so a run can be repeated or narrowed to one cause | A second fixed mix, which would be tuned to in turn |
| Checking deletes | A key is never reused, so an order's states stay ordered: absent, versions, deleted. The sweep that checks one row needed one more bound | Porcupine for every row: exponential on the newest orders, which every list reads |
| Checking two-table updates | Each adds 1 to a column of the order and of every item, so any read shows how many it reflects | A token in the items, which changes the default rows |
| Checking `OFFSET` | The list records which keys can precede its first row. The checker bounds how many of them existed from the places and deletes | Checking only the returned rows: it misses an offset that is wrong by one, which the tests plant |
| Random order ids | A 36-bit permutation of the serial number, so any shard can still derive any row. Lists sort by `created_at` | A table of ids in memory |
| A preload that is not heat | Switch `auto-split` off until the load has decayed. It works on every release | Pacing the preload below the thresholds: 100 writes/s |
| Reusing data | A file with the counts and the changed rows | A scan at the start, which takes as long as a run and warms the caches that a cold run wants empty |

The preload reaches 60,000 orders/s, with the index, on three stores of a shared machine. With 10% lists of 110 rows the history
grows by about 440 bytes for each request.
