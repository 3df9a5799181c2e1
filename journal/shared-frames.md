# Shared frames between stores

## Problem

At Veltara's shape a router sends three or four requests a second to a store, so its packets carry one message each. A store has only 4 to 9 peers, so the packets between stores can carry many.
A capture of three stores and 24 routers at 2,000 requests/s, half of them reads, showed what a request needed at 52b78ada:

| Packets for each request | Count | Needed? |
|---|---|---|
| Read, write and their responses | 1.94 | Yes |
| The lock request of an order's first `INSERT`, and its response | 0.60 | Yes, while error 1062 must come from that statement. The commit releases the lock |
| A confirmation or a term report, and its response | 0.95 | One for each read, but it can be shared |
| Appends and acknowledgements | 1.18 | Half of them are for the second follower |
| Pure TCP acknowledgements between stores | 0.63 | No: each direction had its own connection |
| Pure TCP acknowledgements between routers and stores | 0.58 | No: datagrams have none |
| Heartbeats of groups and of stores, and pongs | 0.10 | Their number does not grow with the load |
| Controllers | 0.19 | The same |

Commit notices were already left out, and clock frames share the write of their frame.

## Design

1. **One connection for two stores.** The store with the higher id sends on the connection that the other has dialed, as long as it hears it.
2. **Confirmations in Raft batches.** Every 1.5 ms a leader puts all waiting reads into the batches for a few followers. It does not wait for the previous response. A late or refused request
   is repeated with the other follower, and then on the separate connections, which no large entry can block.
3. **Held messages.** Deferrable appends wait for that batch, and their acknowledgements for the response to the next one. Appends for the second follower wait for any batch, for a tick, or until the
   commit is about 10 ms late. Each store prefers the peer that shares the most groups, and then the next higher id. In a set of three, a store's second follower is then the one that it answers anyway.

A read is deferrable if its connection's last reply was 10 ms ago, and the store has offered it. The store does so from 333 reads/s, if the shortest round trip to most peers is within 500 µs and the usual one within 2 ms.
Otherwise the router still [asks a follower itself](reads.md#one-round-trip-without-a-clock). So it does for a busy store that it reads more than 100 times a second, because there [latency limits the rate](busy-reads.md).
It now asks neither a learner nor a silent store. It had done so during a zone's outage and return, in which the median read of 51 stores took twice as long. That gain was not measured.

## Results

An idle 32-vCPU AMD EPYC, three alternate runs of 4 s. Packets are all those of the loopback device, so they include the clients' own. Both sides have change 1, datagrams and [coalesced wake-ups](wake-ups.md).

| Load | Changes 2 and 3 | Packets a request | CPU µs a request | Of that, stores | Read p99, ms | Write p99 |
|---|---|---|---|---|---|---|
| `read-mostly 12600` | Without | 5.49, 5.55, 5.56 | 234, 201, 198 | 112, 98, 99 | 4.7, 3.9, 4.5 | 11.3, 10.0, 10.5 |
| | With | 4.83, 4.90, 4.88 | 202, 186, 180 | 99, 91, 88 | 5.1, 5.0, 4.8 | 12.3, 11.1, 11.3 |
| | With, every 1 ms | 5.06, 5.02, 5.06 | 222, 185, 192 | 103, 93, 96 | 4.6, 4.2, 4.3 | 12.3, 10.8, 10.8 |
| `many-routers 10000` | Without | 8.82, 9.02, 9.05 | 546, 487, 476 | 229, 209, 203 | 4.6, 2.9, 2.5 | 18.4, 14.0, 13.4 |
| | With | 8.03, 8.22, 8.23 | 513, 477, 462 | 226, 211, 205 | 6.5, 6.1, 6.1 | 17.4, 15.7, 15.6 |
| | With, every 1 ms | 8.36, 8.44, 8.69 | 519, 483, 506 | 232, 219, 221 | 5.9, 5.2, 5.8 | 17.2, 15.1, 16.1 |
| The same at 25,200/s, 80% reads, on 24 CPUs | Without | 6.66, 6.71, 6.62 | 337, 341, 295 | 139, 150, 125 | 4.2, 3.9, 4.0 | 10.1, 9.7, 9.7 |
| | With | 5.98, 6.00, 5.98 | 318, 299, 295 | 122, 117, 116 | 4.8, 4.7, 4.5 | 12.8, 12.7, 12.3 |
| `step 60000`, all held | Without | | 274, 271, 269 | | 7.0, 5.4, 5.0 | 25.3, 20.0, 16.9 |
| | With | | 267, 267, 266 | | 5.4, 5.6, 4.8 | 18.4, 19.2, 18.7 |

The host withheld more CPU time from the first two runs without the changes, which favours the changes. The third pair is the fairest: 9% of the CPU time for `read-mostly`, 3% for `many-routers`, and nothing at 25,200/s.
These runs had an earlier rule for the offer, under which peers on one machine were always near.

On four shared CPUs, in runs of 2 s, one closed-loop client made 397, 371 and 270 checkouts/s without changes 2 and 3, and 405, 381 and 409 with them. Fifty clients on one row with `FOR UPDATE` made 702, 793 and 540,
and then 833, 565 and 747. There, 24 routers at 4,500 requests/s with 80% reads needed 4.4 packets a request between nodes before, and 3.4 after (one run each).

Each change by itself, in `many-routers 10000` on the same kind of machine, before datagrams and coalescing. Reads then needed a pause of 25 ms, which only some had.

| Changes | Packets a request | CPU µs a request |
|---|---|---|
| None | 9.72, 9.74, 9.73 | 529, 508, 525 |
| 1 | 9.46, 9.56, 9.48 | 540, 508, 529 |
| 1 and 3 | 9.36, 9.24, 9.28 | 508, 526, 535 |
| 1 and 2 | 9.55, 9.39, 9.53 | 500, 536, 507 |
| All | 8.93, 8.88, 8.96 | 496, 532, 527 |
| All, every 3 ms | 8.73, 8.65, 8.70 | 510, 513, 511 |

So changes 2 and 3 pay only together, and none changed the CPU time by itself.

## Slow networks

The deterministic simulation ran six stores in three zones at 4,200 requests/s each, with 80% reads, single-row writes and 24 routers. It has no TCP acknowledgements, and its delays do not depend on the traffic.
The test machine had no `netem`. One seed each; cells are p50 and p99 in ms.

| Network | Bare round trip | Confirmed by | Frames a request | Reads | Writes |
|---|---|---|---|---|---|
| Fast | 0.3 | Routers | 3.93 | 0.4, 2.7 | 3.6, 7.2 |
| | | Leaders | 2.65 | 1.5, 4.6 | 4.6, 8.9 |
| Each machine stalls for 8% of the time | 3.4, 36 | Routers | 3.97 | 5.2, 34 | 11, 43 |
| | | Leaders | 2.65 | 9.6, 39 | 13, 41 |
| Jitter, and one store behind a long queue | 4.2, 18 | Routers | 3.96 | 5.3, 17 | 12, 31 |
| | | Leaders | 2.69 | 10.4, 34 | 14, 33 |

The first version also let leaders confirm wherever round trips varied much. But 51 stores on separate machines already had a read p99 of 1.2 to 2.2 bare round trips, against a limit of 2. So that is off, and
`store --max-confirm-round-trip 20ms` turns it on. From a round trip of 3 ms, lists and locks then share the batches too, and the interval grows to a third of the round trip, up to 4 ms. It has not run on separate machines.

## Wrong guesses

- **Fewer messages would save as much CPU time.** At 833 reads/s a store, a batch carries one or two reads, needs a timer, and costs more than a report. Routers save what stores pay.
- **One connection would remove all pure acknowledgements.** Linux sends one once more than a segment's bytes are unacknowledged, so half of them remained.
- **Reads could use the writes' rule of 25 ms between starts.** The generator's readers have 17 to 27 ms. And a closed-loop client on a slow network would have met that rule, and paid a second round trip.
- **One connection changes nothing for safety.** A running copy of a store could dial its peers and get their messages. A process now gets its first batch through the store's address.

## What is left

| Option | Why not |
|---|---|
| Router, follower, leader, router, with the middle step in a shared batch | It would take 1.5 round trips with as few packets, and so suit slow networks. The leader must answer a router whose request it did not receive. Not built |
| No lock request for an order's first `INSERT` | Error 1062 would come at the commit |
| Fewer log syncs | They are already 0.09 a request, or about 6 µs |

With 48 routers, the remaining messages are those of clients and one for each statement between a router and a leader. Only a proxy for all routers of a machine could share those.
