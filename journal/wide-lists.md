# Lists of a hundred pieces from a thousand routers

## Problem

In the second step on [300 stores](where-the-time-goes.md#300-stores-again), the hot seller had 104 pieces and 1,560 lists a second. Within 3 s nearly all of them took their whole timeout,
and the stores' reads rose from 335,000 to 900,000 a second. The planner took those for the seller's load, and cut it into 256 pieces.

The code showed three ways in which a late list multiplies the reads. The run does not tell their shares apart.

- A router forwarded its lists to a relay only after one of its own had succeeded beside a busy piece. So each of 1,188 routers began by reading every piece itself.
- A relay that took 600 ms ended the forwarding, and only another success resumed it.
- A list that timed out ran again on a snapshot, which reads every piece and shares nothing.

## Options

| Option | Verdict |
|---|---|
| One list at a time, or one in 10 s, may fall back in each router | Computed: still 300,000 or 90,000 reads a second |
| The relay tells a stalled piece from changing rows, and only the second falls back | On slow links nearly every late list has both |
| Over 32 pieces, always forward, ask a second relay after 600 ms, and answer 1213 at the timeout (chosen) | A router reads by itself only if both relays refuse in time, or if it has a list in progress for every second piece |

The relay still delays the writers of changing rows, and still gets a second timeout after a lost cursor. But a wide list that slow pieces keep from ending now gets 1213, where it might have succeeded on a snapshot seconds later.
A wide list on an idle cluster takes one more round trip.

That first version also answered 1213 when no piece was slow. Beside 12 clients that bulk-inserted into the listed table of 64 pieces, 8 of 8 lists failed, against none of 2 before it (which took up to 12 s).
That broke the promise that changing rows fail no list. A relay now says so if it saw changes and its rounds took under 600 ms on average, and only then does the router take a snapshot. None of 49 lists failed in two runs,
on a less loaded machine on which the first version failed 3 of 18. The run on 120 stores preceded this change.

## Result

`TestWideListsShareTheirReads` has 48 routers, 64 pieces and 100 lists a second. Reads a second, for two seeds:

| | Before | After |
|---|---|---|
| Healthy | 14,300; 13,700 | 2,300; 2,600 |
| One store answers after 0.9 s, and nearly all lists fail in both builds | 4,900; 4,800 | 380; 500 |
| The next second | 9,800; 11,400 | 1,100; 1,300 |

A relay now [waits for slow pieces](bugs/wide_list_fails_beside_slow_pieces.md). A list still needs every piece, so one unavailable piece stops all of the seller's lists.

## The second relay

It was first chosen by its index among the relays that were not silent. So there was none if one store led the pieces that select them, or if the first of two had become silent, and the lists
in progress got 1213 after 3.8 s. It is now any other of those leaders, or else one of their followers. `TestWideListsOutlastTheirOnlyRelay` takes at most 1.4 s, in four seeds.

A router learns no routes from a relay. If it has missed the moves of all pieces, and their old stores drop its packets, its lists failed for 7 s in one simulated run, and took 1.7 s with 32 pieces.
While the controllers are down and its first relay is paused, a router that sends only lists needs 0.6 s for each.
