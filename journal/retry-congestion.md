# Retries that keep a link saturated

## Problem

In a step on [300 stores](where-the-time-goes.md#300-stores), two of the hot seller's 32 replica sets lost their leaders, and elected none for 28 s. Their machines' links were saturated,
with round trips of 300 to 400 ms and 1,000 retransmissions a second, while each store used one CPU of eight. Peers kept declaring each other dead.

The step brought 5,000 requests/s to each set. But each of its three stores received 8,000 to 19,000, and refused nearly all. A request without a leader asks every replica, again and again until its timeout.
The [windows](overload.md#windows-in-the-routers) did not bind, because each of 1,140 routers had only two or three such requests for a partition. Moves could not leave those stores, and every list needs their pieces.

`TestSaturatedLinksRecoverAfterABurst` models that with three stores, 64 routers and one queue of 2,000 frames/s for each store.

## Options

The first three were rejected by reasoning.

| Option | Verdict |
|---|---|
| A backoff in proportion to the round trip | Each new request still asks all three stores once, so they stay above the load that saturated them |
| One retry at a time for each store | In a failover on slow links, a router would ask for its hundreds of partitions one after another |
| One round at a time for each partition, from the first late refusal | Could add a second to a failover on a busy cluster, which has only that much to spare |
| The same, but only after a request has timed out with a refusal that took 100 ms (chosen) | No failover under 1.9 s changes. The next round follows after four round trips, at most about 1 s. A new term or any answer of the leader ends the pacing |

## Result

Seconds from a burst of 1 s until no request fails any more, for two seeds. Each run ended 12 s after its burst.

| Requests/s: before and after the burst, in it | Before | After |
|---|---|---|
| 300, 3,000 | 6, 6 | 3, 5 |
| 500, 3,000 | 11, over 12 | 5, 6 |
| 800, 2,000 | Over 12, when all requests failed; 0 | 4; 0 |

Our first model counted each Raft frame as a packet. Neither build recovered from the larger bursts there, because 1,300 Raft frames a second filled much of the queues by themselves.

## Before the first timeout

One of eight seeds still failed nine requests 7 s after its burst, and a load of 1,000 requests/s collapsed seconds after a burst that it had survived. So the retries do harm while there is still a leader:
with few requests for each store, a router often hears nothing for 200 ms, and then asks the followers too.

The figures are the failed requests of nine runs: three seeds each of 500, 700 and 1,000 requests/s, with bursts of 3,000, 2,500 and 2,000.

| Change | Failed | Verdict |
|---|---|---|
| Pacing after a timeout only | 36,700 | |
| A refusal that took 300 ms starts the pacing at once | 27,700 | Kept: no failover on such links ends within the timeout |
| The same from 150 ms | 26,600 | Hardly better, and it could delay failovers that would succeed |
| A store that answered late in the last 600 ms counts as busy, not as silent | 24,800 | Kept: its peers need 800 ms to replace it |
| Both | 17,400 | |
| Both, and a backoff of four round trips while an attempt is unanswered | 17,300 | Dropped |
| Both, and the request that starts the pacing may finish its round | 16,800 | Chosen |

## Open

- The recovery still takes up to 8 s. The waiting requests arrive together when the pacing ends, and single partitions lose their leaders again.
- Nothing gives Raft's packets precedence on a saturated link, which would keep the leaders in the first place.
