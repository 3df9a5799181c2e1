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
