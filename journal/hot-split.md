# When to split a hot value, and how many ways

[one-plan.md](one-plan.md) and [load-model.md](load-model.md) describe what has since replaced these rules.

## Problem

A step to 35% puts 1.8 times the mean store load on one leader of 12 stores. The busiest store must be within 1.25
times the mean 3 s later. The largest Zipf seller has up to 10% of the traffic all day and must cause no churn.

## One N-way split against repeated halving

Model cluster, 1,000 writes/s a store, three seeds, copies that take one round
(`go test ./internal/control/placement -run '^$' -bench SplitStrategy -benchtime 3x`). Times count from the start of the step.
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

## What limited a sale on 24 stores

We suspected placement: too few pieces, too many peers, or leaders that the cost model underrates. The model agreed, since a piece's leader served
1.7 times the mean request rate, and 74,000 / 1.7 is about the measured limit. That was a coincidence. Balancing the requests made the first runs worse,
and the causes were elsewhere. [real-machines.md](real-machines.md#the-third-measurement) has every run; most variants ran once, on noisy machines.

| Cause | Evidence | Change | Gain |
|---|---|---|---|
| Background work ran for 2 ms between yields, however long those took. | Uniform load had begun to fail at 66,000 requests/s. | After a wait of 20 ms, bursts may last 20 ms. | With the next change, uniform load sustained 66,000, and 74,000 in 2 of 3 runs. None for the sale alone. |
| A saturated leader receives progress reports late, so no member counted as caught up. | Moves waited 40 s with a lag of 2 to 13 entries; transfers failed after 16 s. | After a miss, a member within 1 MiB need only match another follower. | None for the sale alone. With the first change and without lists, 56,000 in 3 of 3 runs. |
| A list that failed validation three times took locks on rows that its next attempt did not return. | Requests failed at about the rate of the hot seller's lists. | It retries without locks while it returns only new rows. | 2,271 failed against 43,965, at 56,000. |
| Pieces apply inserts in batches, so one often has most of the newest rows, and was asked for only 11 of 20. | Most lists over 1 s took a second round, which is uncached, and up to 20 of their 20 rows then failed validation against the first round's cursors. | A short list asks each piece for all its rows. | 56,000 in 6 of 8 runs, against 0 of 6, over several placement variants. |
| A piece's leader keeps its other leaderships. | The busiest store served 6,800 requests/s, and 3,700 with the change. | Request load is a dimension of the objective, and chains of transfers even it out. | None at 56,000. At 65,000: 0, 119 and 8,130 failed, against 2,375, 28,864 and 29,794. |
| A scan counted as load on its first key. | The planner isolated "hot orders" at the peak, which we had taken for the benchmark's contended rows. | It counts under the prefix that it covers. | Not measured alone. |

A fan-out now waits 600 ms instead of 200 before it repeats a request, and change checks of up to 16,384 comparisons skip the queue of scans. Neither was measured alone.

Not kept: 16 pieces helped before the lists were fixed and showed no gain after; 24 were worse. A fourfold weight on leaderships tripled the moves in the model
and left the ratio near 1.7. A fourfold weight on the sale's load, a larger limit on scans, and no later urgent moves showed no gain. Request balancing was not
measured on 12 stores, so it applies only above 20.

Open:

- The first moves still take 2 to 15 s, and sometimes 25 s, on the three source stores. Then a piece is often cut again at the peak, and requests fail.
- The final build sustained 4 of 9 runs at 50,000 and 56,000. The one before it, without request balancing and moves in waves, sustained 2 of 2 at 56,000.
  The runs are too few to say whether either change harms. In the worst run, request balancing began a transfer of a surging piece, which stalled
  for 16 s and kept it from moving. It now leaves surging and unplaced pieces alone; that was tested only in the model. Why that transfer stalled is not known.
- The preload causes about 20 balancing operators within 5 s, which leave stores with up to 11 peers instead of 4.
- A list's rows from a second round are still checked against the first round's cursors. That affects lists above 24 rows, or on more than 16 pieces.

## The cost model

With one partition on three stores, the leader used 1.6 times the CPU of a follower, at 2,000 and at 10,000 offered
writes/s. The planner assumes 1.5. The weights of a read and of bytes are estimates.

The tracker costs 28 ns a request at 100,000 requests/s, where it samples, and 153 ns at 400 requests/s, where every
request enters the sketches.
