# Elections on slow links

## Problem

On [51 stores](fleet-runs.md), a zone's loss delayed the hot seller by 4 s, and one piece's term rose from 5 to 8. Round trips were 25 to 200 ms and more.
With a zone down, each election needs both remaining voters, so the slower one sets its time.

`slow_election_test.go` delays the stores' links in the simulation, and shows two causes. A candidate that starts again discards the votes that are in flight.

- One timeout of 120 to 240 ms covered both the pre-vote and the vote. A voter also campaigned 100 to 400 ms after its vote, before the winner's first entry arrived.
- The target of a leadership transfer got no timeout at all if its log write ended within a tick. It started again after 0 to 200 ms. **Such a transfer raised the term by three**,
  and the planner evens out the hot pieces' leaders right after a failover.

## Options

| Option | Verdict |
|---|---|
| Longer fixed timeouts | Not built: each split vote on a fast network would take as long |
| Wait while a live voter has not answered | Not built: a voter that is recovering, or lacks the replica, answers nothing |
| Add twice the slowest live voter's recent round trip and log write (chosen) | It applies to the candidate, to a voter after its vote, and to a pre-candidate that yields. Pre-votes are still repeated early, because their responses stay valid |

The store that leads 32 partitions falls silent. Four seeds each:

| Round trip, ms | Extra terms, before | After | All elected, s, before | After | Longest write, s, before | After |
|---|---|---|---|---|---|---|
| 50 to 100 | 10 to 13 | 0 | 1.17 to 1.25 | 1.03 to 1.12 | 1.32 to 1.47 | 1.26 to 1.35 |
| 100 to 200 | 28 to 34 | 0 | 1.70 to 1.80 | 1.14 to 1.24 | Failed | 1.70 to 1.83 |
| 150 to 300 | | | | | Failed | **Failed** |
| 250 to 500 | 39 to 64 | 0 | 3.7 to 5.2 | 1.65 to 1.85 | | |

## What remains

A write waits for 0.8 s of silence and four round trips: the pre-vote, the vote, the term's first entry and its own. At 275 ms those fill its timeout of 1.9 s.
