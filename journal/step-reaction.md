# Reacting to a step before its stores saturate

This shortens the detection of [one-plan.md](one-plan.md), and replaces its interim leaders.

## Problem

A 10 s window allows the hot seller 100 ms of reads over 10 ms. We recorded each slow read with its scheduled time, beside each store's CPU time and
each phase of each move. In `scripts/measure.sh step 60000`, with a seller of 50 MiB, the step cost 726 ms:

| After the step began, ms | Event |
|---|---|
| 440 | The split. The first slow reads are scheduled at this time, when the leader carries 44% of the seller's final load |
| 490 to 1,010 | Learners are added. Pieces that change their leader first are the late ones |
| 720 | The congested leader holds requests |
| 1,060 to 1,330 | The copies end |
| 1,210 to 1,450 | The moves end |

A seller of 1 MiB cost 23 ms in the same step, with the same late split. So elections, cutovers and route updates are cheap, and the cost is the
time for which three stores are saturated.

Unless a row says otherwise, figures are read p99 of the worst window in ms, on an otherwise idle 32-CPU virtual machine. Its host sometimes withheld
0.7 to 2.4 CPUs; such runs are marked †. "Local" is a busy machine with the data on tmpfs, where a request costs half as much.

## Changes

| Change | Cause | Before | After |
|---|---|---|---|
| Requests end a tracker's interval once it is full, after at least 35 ms. A value's own rise counts | Intervals of 250 and 80 ms, in which the partition's other sellers hid the rise | Split after 390 to 450 ms. `step 60000`: 233; `step 45000`: 207† | 170 to 320 ms. 10.6; 91†. One run each |
| The split names the children's leaders, and its response waits for their elections | The planner did not know those leaders, so the pieces that stay were transferred 300 ms late | 2 transfers after each split | None. The gain in latency was not measured alone |
| Flushes and compactions wait during the copies, and a source sends one piece after another | In a profile of a source, compactions had 20% of the CPU and the copies 10%. All nine copies ended together | Local: 12, 22, 62. `step 60000`: 227†, 9.2, 7.8 | Local: 6.5, 9.9. `step 60000`: 16.9†, 8.1, 10.8† |
| Chunks are compressed in segments of 128 KiB | A chunk of 2 MiB was compressed without a yield | | Not measured alone |

The local runs of the third row preceded the [slices of flushes and compactions](store-scheduling.md), and the others followed them. In those, the step's two seconds
cost 1,489†, 45 and 23 ms without the change, and 319†, 21 and 23† with it. The first piece leaves after 230 to 320 ms instead of 400 to 1,010, but the last often later.
So on a quiet host the gain is within the noise, and the rest of each window decides the gate.

Two intervals of 35 ms would take the backlog after a stall of the clients for a surge. The detector therefore subtracts what the preceding intervals lacked.

## Spreading smaller sellers

| Load, with all changes above | Not spread | Spread beforehand (`--spread-size 8MiB`) |
|---|---|---|
| `step 60000 --hold 10s` | 16.9†, 8.1, 10.8† | 12.2†, 6.7, 7.3 |
| Its hot seller's slow reads in the step's two seconds, ms | 319†, 21, 23† | 53†, 1, 3 |
| Its CPU time for a request, µs | 259 to 281 | 264 to 277 |
| `fast-changing 45000`, with sellers of 12 MiB | 16.3†, 11.9, 11.9† | Not run |
| `fast-changing 60000`, local, one run each; the second on a disk | 13.6 | 8.2 |
| `eight-warm 30000` with sellers of 12 MiB and 10% lists, local, on a disk, one run each | 7.8, at 202 µs | 6.5, at 284 µs, with some spreading still in progress |

Spreading removes the step's cost, but makes each list of the seller read eight pieces. The default went from 64 to 16 MiB, the size from which the copy is most of
a move: moves took 160 to 240 ms for a seller of 1 MiB, 120 to 440 ms for 12 MiB, and 230 to 1,100 ms for 50 MiB. An instant change of seller would gain from any lower
threshold, at the price of the last row. On a large cluster the [budget](large-values.md#partition-count) sets the threshold, so nothing changes there.

## A queue that only the routers see

A store now counts as busy if over 5% of the routers' reads took 50 ms in half of the last 3.2 s, beyond three times the median store's share. That lets the planner cut
a spread seller again, which it [failed to do on 300 stores](real-machines.md#300-stores-at-250000-writess). It is tested in the planner's model only, not on a slow link.

## Wrong guesses

- **The store that stays at 95 to 100% of its CPU relays the seller's lists.** It was flushing or compacting, in both profiles. The requests were even.
- **The copy is expensive.** All nine copies of 50 MiB take 0.6 s of CPU time, 80 ms of it on each source. They lasted 0.4 to 1.7 s because they got so little of it.
- **Moves that began a second late were a fault of the planner.** The disk had less than the 4 GiB that a receiver must keep free.

## Not built

| Option | Why not |
|---|---|
| Move the hot stores' other leaderships away | Only one of each store's two can leave the three. By the load model that frees 22% of a store, and adds it to a receiver of the copies |
| No copy if three leaders suffice | At the split, the final load is a guess, and a later copy would run on saturated stores |
| Copies as background tasks with an eighth of the CPU | The seller's load rises faster than they would end |

## Distance from the limit

The seller reaches a quarter of the hot threshold after about 120 ms, and is split 50 to 200 ms later: two intervals, a confirmation and the controller's log write. A move without
data takes about 100 ms on busy stores. An instant change of seller therefore saturates one leader for at least 100 ms, which only spreading avoids.

## A slow split on 300 stores

In a [sale at full size](where-the-time-goes.md), the hot seller's 32 pieces were each cut four ways. 90% of those splits had ended 1.35 s after the step, but the first move began at 4.7 s.

| Cause | Delay | Change |
|---|---|---|
| One split on saturated stores took 1.7 s, and no piece of a value moved while any was splitting | 1.25 s | A running urgent split counts as its future pieces, and the others move at once. `TestSlowSplitDelaysOnlyItsOwnPieces` |
| The planner rested for three times a round's duration, which included its wait for the controller's mutex. It used 0.2 s of CPU time in those 4 s | About 2 s, inferred from the profile and the events | The wait no longer counts, and there is no rest while an urgent split runs |

Neither gain was timed by itself. Pieces are still spread by store, not by machine; the two replica sets that collapsed in that run shared machines.

## A seller that changes at once

With [one budget for apply](store-rounds.md), an instant change no longer makes the leader's reads slow. In `fast-changing 55000` on a shared machine, the recorded stages of each read showed two other causes:

| Cause | Hot reads over 10 ms, for each change | Change |
|---|---|---|
| The split's own backlog made a store look congested to the first move, which then held four pieces for 175 ms. That store answered its other reads in 2 ms | Up to 550 | A hold needs congestion at two checks 40 ms apart, and covers reads only if they queue too |
| Reads wait from the proposal of a split until it is applied, behind the partition's writes, and then for the children's elections | 160 to 720 | The runs before a split may last 5 ms, on the leader and the followers |

A window allows 960. The worst window's read p99 was 34 ms before, and 10.5 after with the same seed; another seed had 9.2. The two changes were not run apart. A split still delays 85 to 400 reads.

A leader could serve reads until it applies the split if no follower learned of the commit earlier. That was not built, because probes and notices also carry the commit index, and one missed path would be a stale read.

The first version, which those runs had, needed congestion at every check for 40 ms. Near its threshold the measure alternates, so in some simulation seeds a congested leader never held. The looser rule was not timed.
