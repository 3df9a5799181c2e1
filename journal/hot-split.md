# When to split a hot value, and how many ways

## Problem

A step to 35% puts 1.8 times the mean store load on one leader of 12 stores. The busiest store must be within 1.25
times the mean 3 s later. The largest Zipf seller has up to 10% of the traffic all day and must cause no churn.

## One N-way split against repeated halving

Model cluster, 1,000 writes/s a store, three seeds, copies that take one round
(`go test ./internal/placement -run '^$' -bench SplitStrategy -benchtime 3x`). Times count from the start of the step.
Copies are the bytes copied over the size of the seller's partition.

| Stores | Strategy | Time to 1.25: mean, worst | Pieces | Copies |
|---|---|---|---|---|
| 12 | N-way | 1.5 s, 1.5 s | 16 | 2.0 |
| 12 | halving | 2.7 s, 3.0 s | 8 | 1.9 |
| 24 | N-way | 1.5 s, 1.5 s | 32 | 2.5 |
| 24 | halving | 6.8 s, 7.5 s | 16 | 2.9 |
| 96 | N-way | 1.0 s, 1.0 s | 64 | 2.8 |
| 96 | halving | 16.7 s, 28 s | 64 | 4.7 |

Each halving waits for a measurement of the new pieces and moves data that the next halving moves again. N-way is the
default; `Config.HalveHotValues` keeps the other. The wait was 1.5 s in this table and has since become 3 s, which
only slows halving.

## Choosing N

The report is a 1 s moving average, so a step is detected at a reading of 6% to 24%, long before it shows 35%. N from
the reading alone would be too small. Two extrapolations are used, and the larger wins: the gap between the reading and
the 10 s average gives a ramp's slope, and two successive readings give a step's height. N is a power of two because the
last hash has 256 values. New pieces have too few samples to place by, so they inherit the predicted load for 1.5 s.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| One threshold, 0.75 of the mean store load, is enough. | Five sellers that shared a sale on 24 model stores stayed below it: 1.78 times the mean after 3 s. | A value whose share has tripled is hot from half the threshold: 1.10. |
| Half is low enough. | Four sellers on 12 real stores took 4.0 s. | A third of the threshold: 2.6 s. One run each. |
| A tripled share means a sale. | After a preload every seller's share is new, and a read-heavy run had split a partition before its sale began. | The lower threshold also needs an overloaded store. |
| Bytes are load. | The benchmark's final scan made one piece after another hot, and partition ids passed 250. | Request size is capped at 8 KiB, bulk traffic must stay for 10 s, and a small piece is cut again only on its average. |
| A surging piece can be placed afresh whenever its store is 1.2 times the mean. | A second wave relocated all three replicas of about a dozen 50 MiB pieces; write p99 stayed near 100 ms for 4 s. | Later moves try leadership first, then one replica, and a large copy needs a larger overload. |

## Saturated stores

On 24 one-core machines a 30 s ramp sustained 30,000 requests/s, where uniform load sustained 74,000. The first cut came in time,
at a share of 2 to 3%. Two things went wrong after it. [real-machines.md](real-machines.md#a-sale-on-24-stores) has every run.

1. **The cutover never came.** At 56,000 requests/s the first four pieces were copied within 2 s, but their moves took 51 s and ended
   only after the load. Four leadership transfers failed after 15 s without progress. A member had to apply the commit index within
   100 ms, which is about the latency of a request on those stores, and each miss added to its settling time. An urgent move now
   does not settle, and accepts a lag of a quarter of the time that it has waited, from 100 to 800 ms.
2. **All pieces were cut again at once.** At a share of about 26% the 8 pieces passed 0.4 M together, in a cluster whose busiest store
   had 1.1 to 1.2 times the mean. Each list then read about 20 pieces, dozens of urgent moves began, and at 40,000 requests/s and
   more, requests failed within 4 s. A piece of a hot split is now cut again at 0.8 M.

| Change | Requests/s | Result |
|---|---|---|
| None | 32,000; 40,000 | Longest request 2.1 and 2.3 s; 11% failed |
| Lag alone | 44,000; 56,000 | 5% failed; 25% failed, from second 30 instead of 20 |
| Lag alone, without lists | 56,000 | 34% failed. Three moves still took 37 to 41 s |
| 0.8 M alone | 40,000 | Sustained, in one run |
| Both | 40,000; 44,000; 50,000 | Sustained in 3 of 3 runs; in 2 of 3; in 0 of 2 |

So the measured gain is that of the second change. No run shows that the first raises the sustained rate, and it does not end every stall.

## The cost model

With one partition on three stores, the leader used 1.6 times the CPU of a follower, at 2,000 and at 10,000 offered
writes/s. The planner assumes 1.5. The weights of a read and of bytes are estimates.

The tracker costs 28 ns a request at 100,000 requests/s, where it samples, and 153 ns at 400 requests/s, where every
request enters the sketches.
