# The barrier

Two writes of one client through different routers exchange no clock, so a timestamp can include the later without the earlier. If all stores stop assigning
timestamps at one instant and resume above their maximum, that cannot happen. The difficulty is "all": some of 300 stores are always dead, slow or new,
and only the controllers, which may be down, have the list.

| Option | Problem, found by reasoning |
|---|---|
| Hold every partition's leader | Among 60,000 partitions, some leader is always changing |
| Leave a store out if no participant follows it, and refuse it votes | A deposed leader can log a low timestamp after the pause, win a later election and commit it. A partition that has moved to unknown stores goes unnoticed |
| A checksum of the leaders' boundaries | Any leadership transfer breaks it, and a deposed leader still counts |
| Ask the controllers for the list, with a fallback | Two mechanisms, and any dead store needs the fallback |

The choice is a proof after the pause, for which no write waits. Leaders that a quorum of participants confirms must cover every key, and no participant may
have received entries, a snapshot or a vote request from another store. Gaps are requested again without a new pause. That costs one confirmation for each
partition, but is reused until the set of participants changes or one of them restarts. Then a barrier is three messages for each store, and writes wait for one round trip.

A probe precedes the pause, so a dead store delays no write. A store that stalls after it delays all writes for 30 ms, and up to 240 ms in repeated attempts.
After a pause, each store asks for 20 times its length without one, from 20 ms to 2 s.

## Model

`internal/kv/barrier/model_test.go` runs the production coordinator against six abstract stores with elections, membership changes, restarts, clock jumps,
a lost zone, hidden stores and pauses that expire early. Its 150 default schedules have about 900 barriers beside 85,000 commits, and no violation.

Twelve omissions were planted, with 5,000 schedules each. The first fault mix was so harsh that only 217 barriers finished in 150 schedules, and it missed an unreported expiry.
Drawing the fault rates for each seed finds the eight that the test keeps. Only the first mix found the missing durable ceiling and the unwatched votes.
Neither found unwatched membership changes or a confirmation by other stores than participants, so those two rules rest on reasoning.

[On large fleets](fleet-limits.md#the-barriers-timeout-ignored-the-fleet) the first timeout grows with the round trips.

In the simulation of the real stores, 12 random runs missed a pause that stopped nothing, because Raft messages keep the clocks of a small cluster together.
`TestBarrierOrdersWritesThatExchangeNoClock` finds that omission: it separates two partitions' stores and skews their clocks.

## After a failure

On [51 stores](fleet-runs.md), rounds over 10,200 partitions replaced each barrier that left a gap. They need the same leaders as the barrier, so above 512 partitions a router now
repeats the barrier. It still uses rounds if the gap is in a table group that it does not read as a whole. `TestFailedBarrierOfALargeTableGroupIsRepeated` has 640 partitions without a quorum for 5 s.

That does not shorten a barrier that succeeds. With round trips of 10 ms and a p99 of 100 ms, the model pauses 51 stores for 97 ms, after which they refuse pauses for 2 s.
So a report each second waits for most of that, which fits the measured median of 2.2 s. A shorter interval would pause the writes for over 5% of the time.

We also let the pause's timeout grow to 500 ms on such a network. In the model nothing changed for 51 stores. For 300, 40 barriers took 41 pauses instead of 48, and none instead of one failed its first 3 s.
That did not justify raising the documented limit of 250 ms, and was removed.

## Distant stores pause first

A pause lasted as long as the slowest store's round trip, for all stores. On noisy hosts that is 100 to 240 ms every two seconds, which then is the writes' p99.
The proof needs only one instant at which all are paused. So the stores whose mean round trip is over twice the median's pause first, and the others once those have replied.

In `distant_test.go`, round trips take about 7 ms, and several times that for every twelfth store. 200 requests, 3 s apart; one round and two steps:

| Stores; factor | The mean store's pause for each request, ms | Median duration, ms | Requests served within their first 3 s |
|---|---|---|---|
| 300; 1 | 30; 30 | 92; 92 | 200; 200 |
| 300; 3 | 56; 35 | 169; 197 | 200; 200 |
| 300; 6 | 118; 49 | 336; 371 | 200; 199 |
| 51; 12 | 174; 48 | 424; 449 | 198; 194 |
| 300; 12 | 393; 337 | 1,227; 1,230 | 40; 37 |

The distant stores pause longer, so more of their pauses expire: with two steps always, the last row fell to 13. Sending the second step at a deadline did not help, and one round after two failures did.

A snapshot each second still waits up to 2 s for the distant stores' rate limit. And once any leading store's round trip passes 250 ms, most attempts fail until it hands over.
Both follow from the promised longest pause. Delaying acknowledgements instead of proposals would wait for the same round trip.
