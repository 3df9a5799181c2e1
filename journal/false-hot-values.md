# Values that only seemed hot

## Problem

In the first second of each run [on separate machines](fleet-runs.md), sellers with under 0.5% of the load were cut 32 ways. The events gave them 2 to 67%.

A value is compared with the mean load of a store. Its partition reports a surge at once, but a light partition reports an average of one second, and only every 2 s.
With 200 partitions for each store, nearly all load is light. So after a start from idle the mean was a small fraction of the true one. On 12 local stores, a seller with 7% was given 47 to 100% in five of five runs.

## Options

| Option | Verdict |
|---|---|
| Report light partitions as soon as their sum rises | Not built: their averages lag too, and the other stores report up to 250 ms later |
| Each heartbeat has the store's load of the last interval, less what it has reported. A value's leaders stand for the cluster | Alone, 1 of 8 seeds still cut a seller with a quarter of the mean load, against 8 of 8. The first such interval is mostly idle time |
| The same, and a cut waits 300 ms while most load is unreported (chosen) | None of 12 seeds of `TestSmallSellerIsNotCutWhenAllLoadStarts` |

A step at a constant total leaves nothing unreported, so it is cut as early as before.

## The second run on 300 stores

Two things remained in [that run](where-the-time-goes.md).

- **At the start of the load** a seller with 4% was cut 104 ways, and one with 1% 75 ways. On 300 stores those are 12 and 3 times a store's mean load, so both were hot by the rule. The piece counts come from the
  extrapolation of a rise from idle. A limit by the stores' spare CPU time would have been wrong there, because their links saturated first.
- **At the step** the routers' lists overloaded the hot seller's stores, and the routers' queues then lowered the threshold for a cut. The seller went from 104 to 152 to 256 pieces in 3 s, each of which every list must read.
  A value with 32 pieces or more is now left alone while its scans exceed its divisible load. Only the model has run that: `TestManyPiecesAreNotCutAgainWhileListsDominate`.

Three more causes were found by reading, and their fixes have run only in tests:

| Cause | Change |
|---|---|
| The early thresholds and the number of pieces used the reported mean | The early thresholds wait while a third of the load is unreported. The number uses the corrected mean |
| A queue at any voter of any piece lowered the threshold for another cut, and 104 pieces are on nearly all stores | A quarter of the pieces' leaders must have one |
| On a piece of one hash, a list looked like a read of one order, which a cut divides | It counts as a scan |

## Minor values

In [the third run](full-load.md#splits-that-no-sale-caused), sellers with 0.2% of the load and single orders were cut. A store's mean load is 0.33% there, and the extrapolation of a surge multiplied a quarter of that by up to eight.
`minorvalue_test.go` reproduces each kind in the planner's model. That a failover's backlog caused the cuts of single orders is inferred.

| Case on 300 stores | Pieces before | After | Change |
|---|---|---|---|
| A seller rises from idle to 0.6 M | 27 | 1 | A value is *minor* unless its slope takes it to 5 M, or to a 24th of the cluster's load. A minor value is not extrapolated as a step, and must stay hot for 1.5 s |
| A seller steps to 2 M | 32 | About 13 | Its ramp is extrapolated only as far as it has risen during that time |
| One order gets a tenth of a hot seller's load for 0.4 s | One more split | None | A value with under half of the enclosing one's load is minor |
| The other load ends, and a seller with 8 pieces is read | 64 | 8 | M is at least its average of the last 10 s |
| One seller is all the load, with 3,000 reads/s | 32 | About 12 | No share is extrapolated beyond 100%, and from 12 pieces each must have 100 writes/s or their equal |

The model splits a step to 35% after the same 240 to 400 ms as before, on 12, 48 and 300 stores.

**Cost:** on more than 24 stores, a step that stays below the limit for minor values is cut 1.5 s later.
