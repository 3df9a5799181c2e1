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

A read is deferrable if its connection's last reply was 10 ms ago, and the store has offered it. The store does so from 333 reads/s, if most peers are within 500 µs, or if most heartbeat intervals have a round trip of
three times what the confirmation adds. On a distant and steady network the router still [asks a follower itself](reads.md#one-round-trip-without-a-clock). So it does for a busy store that it reads more than 100 times a second,
because there [latency limits the rate](busy-reads.md). From a round trip of 3 ms, lists and locks share the batches too, and the interval grows to a third of the round trip, up to 4 ms.
