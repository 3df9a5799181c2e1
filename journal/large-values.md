# Spreading large values before they are hot

## Problem

On 48 machines a step on a 574 MiB seller failed 28% of its requests and lasted 16 s. The same seller, cut 8 ways
beforehand, failed none. The copy was the cost, and it ran on three saturated stores.

## Finding large values

| Option | Cost | Result |
|---|---|---|
| Count bytes for each value at apply | A counter for each seller in every replica, carried through splits and snapshots | Not built |
| Scan each partition | 140 GB for a store with 200 leaders, again after each restart | Only for partitions up to 4 MiB |
| Bisect the first hash on table file estimates | Two estimates for each range that holds the threshold; no row is read | Chosen |

The estimate is scaled by the partition's logical size over its size on disk. In the unit test it is within 5%. It is wrong
where values compress differently, so a spread value is kept down to half of the threshold. A store checks 16 leaders a second
with one estimate each, and searches again only after a change of an eighth of the threshold.

A value that already has partitions of its own needs no report: the planner adds up their sizes.

## Partition count

Computed for 40 TB on 300 stores, 8 pieces, and a budget of 30,000 added partitions. A value counts as 9 partitions, less one
for each GiB that size splits would give it anyway.

| Sellers, Zipf exponent | Above 64 MiB | Added without a budget | Spread within it | Smallest spread | Share of the data |
|---|---|---|---|---|---|
| 10,000, 0.8 | 10,000 | 70,622 | 5,126 | 1.48 GiB | 85% |
| 100,000, 1.0 | 49,300 | 434,986 | 4,301 | 0.72 GiB | 74% |
| 1,000,000, 0.8 | 75,278 | 672,057 | 3,938 | 0.66 GiB | 29% |
| 1,000,000, 1.0 | 41,413 | 365,399 | 4,146 | 0.62 GiB | 62% |
| 1,000,000, 1.2 | 16,248 | 140,921 | 3,923 | 0.34 GiB | 88% |

So at that size the budget sets the threshold, at ten times the setting, and a seller just below it still has to be copied in
its sale. Sixteen pieces would about double that threshold, which is why there are 8.

In the model (`-bench LargeValues`), 60,000 partitions become 89,997. The first version searched stores for all 4,000 waiting
values in each round, which took 1.6 s. With 64 values at a time, the slowest round takes about 0.25 s on a shared machine.

## What it gains alone

48 four-core stores, 120,000 requests/s, a 1 s step to 35% on a seller of nearly 1 GiB, one run each. With spreading, no piece
was cut, and the longest request in the step's first two seconds took 0.2 s. With `--spread-size 0`, the 30 moves took 3.2 to 7.8 s.

## Wrong guess

Pieces first went to the least loaded of the stores without a sibling. That ignores which stores already exchange messages, so
existing peers now come first.

## Size estimates

Leaders estimate the sizes from the indexes of their table files, without reading rows. A value counts once a part of it has been flushed from memory.
