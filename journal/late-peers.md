# A starved voter beside a lost zone

## Problem

On [300 stores](full-load.md#why-300-stores-failed), sets with one store down and one starved had no leader for many seconds. Slow stores won the elections, and demotions hardly advanced.

The simulation (`late_peer_test.go`) shows two ways to lose such a quorum:

- The starved store is silent for over 800 ms. The leader then refused every request, and the writes that it had proposed became ambiguous.
- A slow store that still leads something and has round trips above 1.6 s counts as not live, so that its followers depose it. That also removed it from the quorums of the groups in which it only follows.
  Its peers' batches still call it healthy, which fits the pair of the large run in which only one side declared the other dead. That this was the cause there is inferred.

## Changes

| Change | Rule |
|---|---|
| Late peers | A peer that is not live still completes a quorum for 3.5 s after its last healthy batch, if it or the local store is marked slow, its round trips are long, or it was wrongly declared dead in the last 30 s. It still loses its leaderships wherever the other voters have a quorum |
| Elections | A voter that is not slow refuses the pre-vote of one that is, unless that has the longer log, and does not wait for its turn. After four failed campaigns it gives in. Routers ask the follower with the short round trip first, and the pieces of a split get no slow leader |
| Large entries | An entry of 256 KiB or more has a second connection. Its group's later appends follow it there until it is acknowledged. From cluster version 5 |
| Demotions | Each set of remaining voters has its own limit, and they no longer count against the other operators. 300 stores can start 8,192 in a round instead of 1,024. The search for a leader skips absent stores |

## Options

| Option | Verdict |
|---|---|
| A longer timeout for slow peers | Not built: it would delay the failover of the groups that they lead |
| Any silent peer is late | Not built: after the real failure of a second store, writes would end in 1180 for 3.5 s instead of 0.8 s |
| Heartbeats on a connection of their own | Not built: the peer would look live while no append reaches it, which is what a late peer gives without more packets |
| A slow store campaigns later | Not built: it delays the failovers in which only that store has the whole log |
| The search for a leader skips an absent store even if the route names it | It failed `TestDrainEndsBesideAStoreThatIsCutFromTheControllers`: such a store still leads |

## Results

Real processes on a shared machine, one run each. Of three stores one is killed, and another is stopped for 1.2 s of every 2.2 s, at 200 writes/s.

| | Refusals by the stores | Failed writes, of 4,799 | Longest, s |
|---|---|---|---|
| Before | 18,116 | 18 | 1.9 |
| After | 2,842 | 0 | 1.43 |

Three stores behind proxies that limit both directions, beside 100 small writes a second to another table. Three inserts each, in one run:

| Links and insert | Inserts with 1180, before | After | Failed small writes, before | After | Longest small write after, s |
|---|---|---|---|---|---|
| 40 Mbit/s, 14 MB | 2 | 0 | 319 | 0 | 0.18 |
| 8 Mbit/s, 900 KB | 1 | 0 | 34 | 0 | 0.07 |
| 4 Mbit/s, 900 KB | 3 | 3 | 295 | 0 | 0.18 |

The last insert needs longer than its timeout on those links. At 8 Mbit/s the second connection alone left one 1180 and small writes of 1.4 s, because the router still sent copies to the followers.

Nothing has run on 300 stores since. The demotions at that size have run only in the planner's model.

## Cost

- If the second store of a set really fails while it counts as slow, writes get 1180 instead of 1213 for up to 3.5 s.
- A leader that is cut from one follower, and over 400 ms later from a slow one, does not notice for as long. Routers then find its successor after 1.2 s.

## What remains

- A store with one live peer cannot tell whose round trips are long. While they rise quickly, it can mark itself.
- Nothing moves the replicas of a store that stays slow. Requests fail once the only other voter takes longer than their timeout.
