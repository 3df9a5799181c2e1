# Scatter width against batching

## Problem

Raft messages are batched for each pair of stores, so fewer peers should cost less CPU. More peers even out load and
let more stores take part in a repair.

## Measurement

12 stores and 2 routers on 16 cores, 24 partitions, `hotsplit bench flash-sale --rate 16000 --zipf 0 --hot-share 0` for
6 s. The builds differed in `initialPeerLimit` and `peerLimit` and ran in turn, three times each.

| Peer limit | Store CPU µs a request | Write p99, ms |
|---|---|---|
| 2 (disjoint triples) | 513, 527, 499 | 23.6, 17.9, 18.2 |
| 6 | 532, 521, 514 | 20.0, 20.0, 25.6 |
| 12 (any store) | 528, 509, 520 | 21.2, 20.2, 18.4 |

The expected gain from a narrow scatter is not there at this rate: the means differ by 2%, less than the runs do. At
1,300 requests/s a store, few messages wait together, whatever their destination. The result may differ near
saturation, which was not measured.

In the model, disjoint triples also kept 12 stores from balancing by leadership alone: with Zipf traffic a whole triple
was overloaded together, and replicas had to move. A limit that is too strict blocks balancing altogether; see
[balancing.md](balancing.md).

## Choice

A new group uses up to 12 peers and prefers stores that share the fewest partitions. Balancing may go to 20, and to 28
for a store that stays out of balance. The limit is kept for the number of heartbeats and connections, and for the
number of triples whose loss would lose data. At 1,000 model stores the mean is 19 peers.
