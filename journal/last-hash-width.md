# Width of the last hash

## Problem

A key starts with `hash(seller_id) | hash(order_id)`, so that a split copies nothing. With a full-width second hash, a seller's
orders lie in random order, and "the newest 50 orders" reads all of them. Keeping only the top n bits leaves 2^n runs that are
each in key order, but limits one seller to 2^n partitions. The target was p99 < 10 ms for a seller with 1,000,000 orders on
32 partitions.

## Measurements

    go test -tags gms_pure_go ./test/hashwidth -bench . -benchtime 2s -timeout 1h

Three stores and a router on 16 CPUs of a shared 32-CPU AMD EPYC machine, whose other CPUs were saturated. One client; every
answer is checked. Inserts are single rows with one secondary index, from 64 clients. CPU time is summed over the stores.

| Bits | Partitions | Newest 50: p50 / p99 ms | Through an index: p50 / p99 ms | CPU ms a query | CPU µs an insert |
|---|---|---|---|---|---|
| 4 | 16, its maximum | 1.3 / 2.2 (1.8 / 3.5) | 1.4 / 2.3 (1.8 / 3.1) | 3.8 (9.2) | 254 (284) |
| 6 | 32 | 1.9 / 3.1 (1.9 / 4.3) | 2.1 / 3.5 (2.1 / 3.4) | 7.9 (10.3) | 340 (325) |
| **8** | 32 | 2.0 / 3.4 (2.4 / 4.2) | 2.2 / 3.5 (2.7 / 4.4) | 9.9 (13.5) | 314 (349) |
| 10 | 32 | 4.0 / 7.0 (4.3 / 6.8) | 4.4 / 7.7 (4.7 / 8.5) | 29.6 (37.1) | 327 (330) |
| 64 | 32 | 78 / 95 | 67 / 90 | 1,051 | 332 |

Each figure is one run of 2 s. Those in parentheses are from an earlier run that did not wait for the compactions after the
load. The 64-bit row has only about 30 queries.

- Width does not change the cost of a write. The 4-bit row is cheaper, but it also batches into half as many Raft groups.
- Up to 8 bits, the fixed cost of asking each partition dominates: from 6 to 8 bits there are four times the runs and 25% more
  CPU time. Beyond that, each further run costs about 26 µs.

## Choice

8 bits. It allows four times the partitions of 6 bits for almost the same latency. 10 bits meets the target only with idle
CPUs to spread 30 ms of work over. A group whose sellers outgrow 256 partitions can set `LAST_HASH_BITS = 10`.

## Wrong guesses, and what was left

- The cost was expected to be proportional to the number of runs. It is not at the default width.
- The first run suggested 9 ms of CPU time for 16 runs. That included compactions; the benchmark now waits until the stores idle.
- A descending scan seeks forward to find a run and then backward to its end. Scanning backward only was not built: in a profile at
  8 bits, `SeekLT` was 8% of a store's CPU time, because it finds the blocks that the forward seek has just loaded.
- One such query still costs about 10 ms of CPU time, as much as 30 inserts. A seller's page that is refreshed hundreds of times
  a second needs a cache in the application.
