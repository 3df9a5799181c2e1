# Balancing that stops

## Problem

Load and size must end within 10% of the mean on 1,000 stores, and then nothing may move: not under 30% noise, and not
under a sale that toggles every 20 s. All figures are from the model cluster in `internal/control/placement`.

## Choice

One objective, the weighted squared deviation of load, size and leader count over the stores. A move must lower it by
a margin, with moves in flight counted as complete, so two balancers cannot undo each other. Separate load and size
schedulers were not built for that reason. Steady noise was never a problem: 0 to 5 operators in 15 minutes.

## A toggling sale

Operators in the last 10 minutes of toggling, 12 stores. Each row adds to the one before. The first three rows are one
seed after 10 minutes of toggling; the rest are 10 to 12 seeds, after 20 minutes except where noted.

| Change | Operators |
|---|---|
| Margins, and a cooldown that doubles for each partition | 96 |
| A small imbalance must last 30 s; the pieces of a paused sale are not moved | 42 |
| The pieces keep their average load through a pause (reverted) | 87 |
| An overloaded store is not refilled for 5 minutes (12 seeds, after 10 minutes) | 0 to 16 |
| That delay doubles, and every move must serve a store that is out of balance | 0 to 29 |
| The load of hot values is a dimension of its own | 0 to 7 |
| A lower threshold for urgent moves, with earlier detection of the sale (8 seeds) | 0 to 2 |

The damping treated symptoms. The cause was the first placement: it filled the emptiest stores with the seller's pieces,
which balances the sale and unbalances its pauses. Two stores then swung between 0.8 and 1.2 times the mean in opposite
phase, and each relief was justified. Spreading the pieces evenly by themselves gives a state that suits both phases.
The damping was not removed afterwards, so its gain on top of that is not known.

## Filling new stores

300 stores and 60,000 partitions, 5% of the stores empty. Load was within 8% in every run.

| Change | Largest deviation of size |
|---|---|
| Replace one replica, or choose all three greedily, within 20 peers | 47% |
| Also try each existing copyset of the receiver | 26% |
| Try further receivers in rotation, and accept gains in size of 1% instead of 6% | 14% |
| Penalize size beyond the tolerance 16 times | 6%, but moves trickled for 5 min 47 s |
| Continue past the tolerance once started | 8% after 2 min 15 s; 18% at 1,000 stores |
| Allow 28 peers for a store that is out of balance for 45 s | 7% after 81 s; 6% after 86 s at 1,000 stores |

New stores take the hottest partitions first and reach the mean load with a fraction of the data. They also choose each
other as peers, since all are empty, and use up their limit. Raising the weight of size from 0.25 to 0.6 did not help.
The 120-store test passed the first of these versions, so run the benchmark after any change to balancing.

## Slow machines

Under equal requests, the one-core stores of a 24-store cluster were 88 to 100% busy, and the same ones were at the top in four runs.
The slowest store sets the sustained rate of all.

- **Dividing utilization by load** to get each store's cost was rejected on paper. Stores that share CPUs report one
  utilization, so every difference in load would read as a difference in speed, and balancing would stop.
- **A penalty that grows while a store is busier than the others** is zero in that case. It is added to the store's average load,
  so the existing balancer acts on it, with leadership transfers first.
- **Utilization is flat near saturation,** because batches grow: these stores are 96% busy at little over half their rate. The penalty
  therefore follows the logarithm of the idle time.
- **Comparing with the median store** did almost nothing, since the median was itself 98% busy. The reference is now the mean utilization.
- **A penalty that always decays** caused a transfer every two minutes in the model. It now decays only on a store with spare CPU time.

With the median as reference, one run each:

| 24 stores | Without the penalty | With it |
|---|---|---|
| 72,000 requests/s: write p99; longest request | 983 ms; 1,475 ms | 541 ms; 705 ms, after 9 transfers |
| 100,000 offered: answered | 81,000 | 72,000, after no transfer |

The second row shows the noise between runs, so a gain on real machines is not established. In the model, where four of 24 stores are 40% slower,
the busiest store falls from 99% to under 86% within 90 s, and balancing then stops.

## The time of a round

At 1,000 stores and 200,000 partitions, half of the planner's time was cache misses: each round followed every route to its descriptor and
replicas, and looked up its history in a map. A history now caches those fields while the route's pointer is unchanged, and points to its
right neighbour. `getTransferGain` also skips empty dimensions; it was 8% of the time, and was not timed alone. The 25,753 operators of 150 rounds are the same.

| Three runs each | Quiet round | Slowest round | Slowest round on oversubscribed CPUs |
|---|---|---|---|
| Before | 157-216 ms | 515-581 ms | 542, 981 and 1,505 ms |
| After | 74-80 ms | 406-440 ms | 465, 641 and 910 ms |

So the earlier round of 1,080 ms was probably a wait for a CPU. A busy round now takes about 200 ms, two thirds of it in the search for moves.
A time limit on that search would make the decisions depend on the machine.

## The rules of moves, by priority

| Purpose | Rule |
|---|---|
| Spread a hot value | Each piece gets its final stores and leader in one operator, and all start in the round after the split. The split shares the leaderships among the old replicas. The copies go ahead of others, and for up to 1.5 s ahead of the sources' flushes and compactions; a routine move of the hot partition is cancelled, and balancing pauses until 3 s after the last. |
| Repair | Replicas on dead, lost and draining stores, and on [stores that cannot reach their peers](../docs/operations.md#recover), are replaced. A voter that stays down first becomes a learner. Without a spare store, a drain waits. A store whose leader count is 25% off its share is brought within 10%, as far as the loads allow. A store to which a repair has stalled is the last choice for 2 minutes, unless zones or machines require it. |
| Separate replicas | Replicas go to different zones, then to different machines, as far as there are any. |
| Free disk space | A store with less free space than four maximum-size partitions (at most 10% of its disk) receives no replica. At a quarter of that, its largest replicas move away. |
| Spread other values | The pieces of large and warm values move in the same way, as routine copies. |
| Balance | Load is evened out to 6% plus its noise, and size to 8%, plus a quarter of the partition size limit under load. An idle cluster is balanced by replica and leader counts. A transfer of leadership is tried before a copy. |

The pieces of a value are spread by count: no store holds more than its share, rounded up, of their replicas or leaders.
Balancing keeps that limit, and repair prefers the stores with the fewest pieces.

A store that is not busy is balanced by load only once it has been 25% from the mean for 5 minutes. That does not apply
to a new store, or to one with 25% more leaders than the mean, as after a restart of the cluster. A
store that reports itself slow receives no leadership, and a replica only if no other store fits.

Except for urgent moves, a store sends or receives four copies at a time. A small imbalance must last 30 s, and each move
of a partition doubles the wait before its next one, so noise causes no steady stream of moves. A partition whose load is rising is not
moved for balance, because that would delay its split. Balancing and merges
leave a partition alone for an hour after `MOVE PARTITIONS`, or until the controller's leader changes.

A new table group starts with two partitions per store, up to 1,024, unless it has a `PARTITIONS` clause. Stores that
share a partition are peers. Replication is batched for each pair of peers, so a store gets few:

| Placement | Peers of a store |
|---|---|
| New group | 4 (8 with five replicas), and a few more where the stores do not divide evenly |
| Balancing | Up to 10, or about 28 for a store that stays out of balance for 45 s |
| Repair | Up to 20, unless the zones require more |
| Pieces of a value | As many as an even spread needs. Stores that are already peers come first. |

A store whose CPUs are over 60% busy, and stay busier than the mean under equal load, counts as up to 0.4 M more loaded.
Once it is busy, balancing takes leaderships or replicas off it, over about a minute.
