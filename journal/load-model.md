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

## Weights and reports

Each leader counts the requests offered to its partition, refused ones included, and keeps a sketch of the busiest
values of the first column, the first two columns, and so on. Counts decay with a time constant of 1 s and reach the
controller every 250 ms. Two successive intervals in which a partition, or one of its values, has 1.5 times its average are a surge: the store then reports every
35 ms, with the present rate and its slope, and the controller plans when the report arrives.

The weights follow measured store CPU time (`scripts/measure-cost.sh`):

| Request | Load units |
|---|---|
| Write | 1 on each follower, 2.3 on the leader |
| Read | 1 on the leader |
| Size | as much again for each 2 KiB, up to 8 KiB |
| Scan | a read, plus 0.1 for each key visited, up to 256 |

A scan of a whole first-column value, such as a seller's list, goes to every piece of that value. It therefore counts
for balancing, but never causes a split.

The thresholds below compare the load on a leader with M, the mean load of a store. Nothing is split below 100 writes/s.
A store is *busy* above 85% of its CPU time, if requests queue in more than 30% of its reports, or if over 5% of the routers' reads take 50 ms for about 2 s.
