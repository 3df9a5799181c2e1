# Keeping leaders still on noisy hosts

## Problem

In a sale on 51 stores, whose hosts withheld up to two thirds of their CPUs, three machines' stores were marked slow 25 times in 80 s, and each time took their leaderships back within 4 to 15 s.
The planner made 1,700 transfers in the 30 s before the zone's loss. It gave a hot piece to a store 0.6 s after its mark had ended, and moved others to even out loads that no store minded. Each such change delays all of the seller's lists.

## Causes and changes

None of these was timed on separate machines by itself. Each has a test that fails without it.

| Cause | Change |
|---|---|
| Hold times end early, and leaderships return at once, if a tenth of the leaders are saturated or have a queue. Two busy machines with three stores each met that all the time (inferred from holds of 4 s) | They must also be a third of the stores beyond the first twelve |
| Late requests were compared with the median store's late **probes**, which wait for no follower. Every store had a "queue", which selects the tight limits of balancing | They are compared with the median store's late requests |
| The spread of pieces ignored that a store had just been slow, and preferred it for its low load | It is on probation for a minute, doubled with each relapse up to 30 minutes, and gets no replica or leadership of a heavy value. That is waived if over a third are on probation |
| Balancing chose the hot pieces first, since they gain most | They are balanced only away from a busy store. Their spread by count remains |

A longer hold time for a store over the limit was tried and dropped: it breaks the promise that a third are slow at most after 10 s.

## Probes

The routers sent 17,000 probes a second, 8% of the load, and the stores counted them as refusals.

| Cause | Change |
|---|---|
| By the same comparison every store was a suspect, for ever | As above |
| From 100 to 250 routers, each probed in every period: up to 2.5 times the intended 250 a second | The share of reports that get probes is exact |
| The total grew with the suspects | They share the probes of twelve stores, or of an eighth of the cluster: 31 a second for each of 300 stores at most |
| A new controller counts few routers at first, and told each to send a large part of all probes. In the [model](election-waits.md), 5,000 a second hit six stores in the second after a zone's loss | A budget enforces twice the intended rate |

## A spread seller's step

A seller with 8 pieces was cut again only once a store reported that it was busy, which takes a second or two. On 300 stores each of those leaders gets 13 times the mean load, and its copies are slow from then on.
It is now also cut if its slope predicts five times the mean load for a piece, and that would exceed 85% of the mean store's CPUs. In the planner's model of 300 stores, the split into 128 follows 320 ms into the step. On 51 stores a piece has 2 to 3 times the mean, and nothing changes.

## Not changed

- A zone's outage of 21 s caused 10,000 demotions and as many promotions. Write latency in those seconds was no worse than before them, and without them a reboot of one survivor would block its partitions.
- The step was split after 1 s and spread within 2 s more. On 300 stores, 128 pieces leave each leader 0.8 times the mean load of a store in addition, so they are not more than the load needs.
