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

## First choice

At first, a new group used up to 12 peers and preferred stores that share the fewest partitions. Balancing could go to 20, and to 28
for a store that stays out of balance. The limit was kept for the number of heartbeats and connections, and for the
number of triples whose loss would lose data. At 1,000 model stores the mean was 19 peers.

## Near saturation, on separate machines

The choice above was wrong for a large cluster. On one machine a packet is nearly free and the stores were far from
saturation. On one-core virtual machines most of a store's core goes to packets, and 6 stores in three zones have 4 peers
each where 96 had 12.

| 24 stores, 288 partitions, 100,000 requests/s offered | Answered requests/s | Segments a store sent each second |
|---|---|---|
| Up to 12 peers (a6a5007) | 53,000 | 11,900 |
| 4 peers | 81,000 | 9,200 |

Each is one run on the same machines, and the second build had half an hour of other changes too.

A new group now gives a store two sets of voters, so 4 peers. One set was not chosen: all of a failed store's leaderships
would go to two stores, which would also be the only sources of its copies, and no leadership could leave a triple. A strict
limit of 4 left 10 stores with 57 to 86 replicas each, so a placement may add a peer if that avoids a lead of two replicas.

The limit of the first placement does not last unless later moves respect it. In the model:

| Stores; Zipf traffic, then a 35% sale | Cost of a new peer, of the mean load | Mean peers | Busiest store |
|---|---|---|---|
| 96 | 0; 0.05; 0.15; 0.4 | 17.0; 8.5; 7.3; 6.5 | 1.13; 1.16; 1.16; 1.16 |
| 300 | 0; 0.05; 0.15; 0.4 | 19.4; 9.0; 7.4; 6.8 | 1.19; 1.16; 1.13; 1.18 |

Hot pieces now pay 0.1. Routine balancing stops at 10 peers instead of 20, which took the mean after filling new stores
from 17 to 9 on 300 stores. A repair may still use 20, so that the copies of a dead store go to many receivers.
