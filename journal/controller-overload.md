# The controller while requests time out in all routers

## Problem

A sale on [300 stores](where-the-time-goes.md#300-stores) lost a zone with the leading controller for 24 s. The new leader marked 46 running stores as down. After the return, the leadership
was handed over twice, `status` showed 17,401 unavailable partitions, and **12 healthy stores were drained as crash loops**. The leader used 1.5 to 2.7 CPUs, and served requests fell by half.

## Why the requests fell

We had two wrong guesses. The first was that routers without a controller kept waiting for the silent zone. But the timeouts that named a leader there came from all router machines alike, 60 to 109 each, and 99.6% were for partitions on twelve saturated survivors.
The second was that the fall began 3 s before the loss. It does so in the generators' tables, which list a request under the second for which it was scheduled. The routers' counters fall at the loss.

| Evidence | Before the loss | During the outage |
|---|---|---|
| Reads in progress in the routers | 30,000 | 30,000 |
| Reads that ended, a second | 300,000 | 145,000 |
| Leaders on all stores | 60,200 | 58,200 |
| Logged timeouts | 99% had one of ten leaders | 88% had a replica on one of the 15 stores with the most timeouts before |

So the generators' connections were the limit throughout, and each read that timed out held one for 3 s. The stores of the hot pieces were already saturated and declared each other dead.
With only two of three left, about 2,000 of their partitions had no leader at a time. That is the collapse that [paced retries](retry-congestion.md) address. The controller has no part in an election.

## Causes in the control plane

| Cause | Evidence | Change |
|---|---|---|
| A request without an answer refreshed its route every 100 ms | Lookups took 25 to 40% of the leader's CPU time, and it exchanged 120,000 to 170,000 segments/s | A router makes two refreshes a second that change no route, after a burst of eight |
| Thousands of lookups can queue for the state's one mutex, ahead of heartbeats and operators | A demotion took 1.2 s, and some 20 s | At most 16 lookups wait for it |
| `status` and each scrape held that mutex for all 60,000 partitions | About 0.3 s each, and each once a second | They release it after 500 partitions, as the load history did. `check-stop` still sees one state |
| A store repeats a refused report for 3 s, and is down after 2.5 s | 326 logged heartbeat failures ended with "too many large requests" | The leader decodes the sender of a refused heartbeat, and keeps it running |
| Stores that start answer a follower's survey while they are down for the leader | A handover 3.7 s after the return, and another 5.4 s into the next term | No round counts within 2.5 s of a store's return. A leader that can call the same stores waits four rounds |
| The zone's outage counted towards a crash loop, so two false outages completed one | "Keeps failing" for 12 stores, all in that zone | It counts as 2.5 s |
| A new leader did not know that a zone had just returned, and would replace its late stores at once | From the code | It derives that from the saved downtimes |

The last three have tests in `zonereturn_test.go` that fail without their changes.

| Option for the refreshes | Verdict |
|---|---|
| A backoff for each partition | Not built: a saturated replica set has 200 partitions, so most requests would still ask once |
| None while the router has a watch | Not built: the watch drops routes when a router falls behind |
| Lookups from a copy of the directory, without the mutex | Not built: encoding and sending cost three times the search |
| A budget with refunds (chosen) | A stale router is not slowed, since its refreshes change routes. Refreshes after "not the owner" have their own budget |

## Result

`go test ./test/scale -v -run ZoneOutage -stores 300 -routers 1200 -partitions 60000 -stalled-reads 4 -phase 15s` has real controllers, modelled stores, and the routers' real client with reads that no store answers.
One run each on 16 CPUs:

| Changes | Lookups/s | Leader's CPUs in the outage | Demotions 15 s after the failover |
|---|---|---|---|
| None | 11,400 | 2.06 | 6,200 |
| Only the routers' | 2,900 | 1.10 | 7,300 |
| Only the controller's | 13,200 | 2.21 | 10,300 |
| Both | 2,900 | 1.15 | 10,300 |

Three alternating runs of each build on an idle machine with 32 CPUs:

| Changes | Runs that ended within 70 s | Lookups/s | Leader's CPUs in the outage | Demotions | The return |
|---|---|---|---|---|---|
| None | 1; the others' output was lost | 14,200 | 2.46 | 8,300 | 8.4 s |
| Both | 3 | 2,900 | 1.05 to 1.16 | 8,300 to 10,300 | 5.8 to 9.6 s |

So the gain in CPU time holds, and that in demotions is within the noise.

The test did not reproduce the false outages: its one process cannot send more lookups. With 16 reads a router that process saturated, and the old build did not finish the return in 60 s.
It has no link delay, and its routers reach no relay.

## Open

- The leader still needs about one CPU. A third is the status of each partition, at 3 µs, for the load history and for each `status` or scrape. Half of that is the risk counts.
  Counts that are kept by replica set would remove most of it.
- A store that is not yet running for a new leader gains nothing from a refused heartbeat. It waits for its report to be accepted, or to time out.
- Stalled partitions could use up the budget that a route whose stores are all gone needs: beside one, 3 of 120 simulated reads got 1213. A route that no refresh has confirmed may now borrow
  four more tokens, at the same long-term rate, and none did. Many newly stalled partitions still take those, and a route that was confirmed before it moved gets none.
- Demoting a whole zone takes over a minute, at the planner's limit on operators. No request waits for it.
