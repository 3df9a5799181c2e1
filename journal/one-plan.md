# Answering a step with one plan

This replaces the detection and placement of [hot-split.md](hot-split.md), and the damping of [balancing.md](balancing.md).
Commit f897b38 has those, with `Config.HalveHotValues`.

## Problem

A step on 48 stores caused 528 leader transfers. The planner cut on a lagging average, placed the pieces by their own noisy
readings, 16 at a time, and then corrected both.

## Choice

The pieces of a value are equal ranges of a hash, so their loads are equal whatever the readings say. They are now spread by count,
with a matching for the leaders. That needs no measurement and no memory, so a new controller finishes the same plan, and hot,
large and manually split values share one mechanism. It removed three of six dimensions of the objective, the chains of transfers
above 20 stores, the waves and the refill delay. A sale that toggles every 20 s causes 0 or 1 operators in its last 10 minutes in the model.

| 1 s step to 35% | Split after | Pieces | Operators after the split |
|---|---|---|---|
| Model, 12 stores | 320 ms | 12 | one for each piece at most |
| Model, 48 stores | 240 ms | 32 | the same |
| Model, 300 stores and 60,000 partitions, 87,500 writes/s | 240 ms | 128 | the same |
| 48 machines | 320 to 430 ms | 32 | 30 moves and 1 transfer |

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A surge lasts while each interval is above the one before. | One noisy interval of 80 ms ended it, and the split came after 640 ms. | Intervals are compared with the 1 s average, and the slope counts from the start. |
| A value that triples its share is a sale. | Eight warm sellers became 96 pieces with 72 urgent moves. Read p99 was 27 ms at 30,000 requests/s, in one run. | Without a steep slope the threshold is 0.4, and the copies are paced: 3 moves, 5 to 7 ms. |
| Held requests make interim leaders unnecessary. | See below. | They are back. |
| Any prefix above the threshold is hot. | On 300 stores each of the seller's 256 last hashes was, and 35 more splits followed. | An inner value needs four times an even share. |
| One replica on each store is even enough. | On 96 stores the third that led a piece had 1.26 times the mean. | Up to two replicas on each store. |
| Averages need no pause. | Partitions report the start of a load at different times, and 20 moves fired in its first second. | Balancing waits 3 s after a sharp change. |

## Interim leaders

A split leaves all pieces with one leader. Without interim leaders that store is congested within a few hundred milliseconds, and
holds its requests. 12 one-CPU stores, three alternate runs each, worst read p99 in ms, and the number of holds:

| Scenario | Without | With |
|---|---|---|
| `fast-changing 30000` | 95, 119, 82; 9, 14, 9 holds | 21, 28, 25; 0, 0, 1 holds |
| `step-60mib 60000` | 385, 201, 274; 9 holds each | 283, 18, 31; 5, 0, 0 holds |

## Against f897b38

12 one-CPU stores on one 32-core machine with other tenants, `scripts/measure.sh SCENARIO RATE`, alternate runs. Each cell is
the worst 10 s read p99 in ms; the gate is 10.

| Scenario | f897b38 | New |
|---|---|---|
| `eight-warm 30000` | 9.9, 7.7, 7.0, with 29 to 45 operators | 7.0, 4.9, 4.9, with 3 |
| `fast-changing 30000` | 25, 32, 25 | 148, 87, 38 without interim leaders; 21, 28, 25 with them, in a later series |
| `step-1gib 60000`, after a restart on preloaded data | 1,131 and 606, not recovered 8 s after the step | 22 and 25; no piece was cut |

The third pair of the last row timed out, and the host was short of CPU time in both runs of f897b38. Each run on restarted data
took over two minutes longer than its load, with either version; the cause was not found. One run of `step-1gib 100000` on an
earlier build gave 27 ms and a longest request of 130 ms. The uniform runs for comparison were lost to a busy host, so the
ratio to the uniform rate is not known. `fivefold 80000` gave 133 ms in one run without interim leaders. `step-rebalance` was not run.

## Distance from the limit

Assume that at 80,000 requests/s a store has half as much again in reserve. A 1 s step adds 28,000 requests/s to one leader, so the reserve
is gone after about 120 ms, or 350 ms with three leaders. Detection takes 240 to 320 ms, and the fastest move 150 ms. An instant change
of seller leaves no time at all. So an unspread seller misses the 10 ms read gate in the step's second.

When the total rate rises fivefold, the partition of the largest Zipf seller reports first, and that seller, at three quarters of the
threshold, can be cut without need.
