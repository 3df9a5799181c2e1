# The load model

## Problem

The weights were guesses: 1.5 for a write on the leader and 0.5 for a read. Lists counted like any read. With 8% lists the planner
read a seller as 81 to 93% of the load and cut it further, which made each list dearer. A bulk load made a seller hot.

## Measurement

`scripts/measure-cost.sh RATE FLAGS`: one partition on three one-CPU stores of a shared machine, one run each, in µs a request.

| Traffic | Requests/s | Leader | Followers |
|---|---|---|---|
| Orders and updates | 4,000 | 138 | 58, 58 |
| | 12,000 | 72 | 32, 29 |
| The same with 4 KiB rows | 4,000 | 199 | 190, 183 |
| Single-row inserts | 15,000 | 51 | 17, 17 |
| Point reads | 4,000 | 77 | 35, 2 |
| | 15,000 | 34 | 10, 1 |
| Lists of 20 rows, many sellers | 2,000 | 208 | 53, 3 |
| Lists of 200 rows | 1,000 | 750 | 52, 12 |

Between the two rates, one more write costs a follower 17 µs and the leader 38 µs, and one more read 18 µs. That gives 1, 2.3 and 1.
The weights of bytes and scanned keys are rounded from single points, and are less certain.

## Options

- **Fit the weights on the running cluster.** Not built. Balanced stores have nearly equal mixes, so the fit is ill-conditioned, and the
  table shows that the cost of a request halves when the rate triples.
- **Time each request.** Not built. Most of the time goes to batches and packets that many requests share.
- **Fixed, measured weights, with capacity from each store's own reports.** Chosen.

## When a store is near its capacity

Half of the CPU time was the first limit. Four-core stores were 45% busy at 2,500 requests/s, and one leader saturated at 15,000 to
20,000 with two cores idle. So CPU time says little in either direction. The limit is now 85%, or a queue in the admission gates.

One busy store first made the whole cluster balance to 6%: 62 moves during one sale on 48 stores. The limit now applies store by store.

## Bulk loads

The size of a request does not identify one: once the seller has 8 pieces, a batch of 128 orders arrives as 8 small writes and their
commits. Stores now count the rows beyond one small transaction, and the planner multiplies by the number of pieces.
A preload of 500,000 orders of one seller on 12 stores then caused no hot split, but 16 balancing operators, which emptied the
seller's stores. Bulk load on single values is now also left out of the averages; that was tested only in the model.
