# Requests for replica sets without a quorum

## Problem

On [300 stores](full-load.md#why-300-stores-failed), stores without a quorum refused 377,000 requests a second. A refusal looked like that of an election, so each request polled for its whole timeout, and held its client's connection meanwhile.
The [pacing](retry-congestion.md) is for each router and partition, and a router seldom has two requests for one.

`TestLostQuorumsCostFewAttemptsAndConnections` loses a zone of six stores, and cuts one more store from its remaining peers, so that half of the partitions have no quorum. Three routers have 24 connections each.

## Design

- A refusal has `lacks_quorum` if too many of the partition's stores are silent. Only the liveness of stores counts, so it holds for every partition with the same replicas.
- A router paces a replica set while the stores that neither say so nor are silent are no majority. One failure of three never meets that condition, so an ordinary failover is unchanged.
- A round follows after a quarter of the loss's duration, at most 500 ms, and for one new request in 16. After 1 s a round asks no silent store and waits for no election, so its request stays refusable.
- From then on eight requests may wait in a router. Others that could be shed get 1213 after 20 ms.

Five to eight seconds after the loss, of 901 requests:

| | Attempts | Failed | Found no connection |
|---|---|---|---|
| Before, three seeds | 4,580 to 9,238 | 100 to 106 | 704 to 713 |
| After, five seeds | 505 to 612 | 432 to 467, the half without a quorum | 0 |

## Options, rejected by reasoning

| Option | Problem |
|---|---|
| Pace by store | A store's other replica sets are healthy |
| Trust one store's refusal | A leader that is cut off says the same, while its followers elect another |
| Refuse every request at once | A client that starts just before the quorum returns would fail instead of waiting. The bound keeps that wait for light loads |
| The store says how long the quorum has been missing | It would spare a router with few requests its first second. Not built |

## Costs and limits

- After a quorum's return, a router with few requests for the set needs up to 0.6 s longer. In a loss of over 1 s, requests fail that would have been served within their timeout.
- In the first 2 s, requests still hold their connections: 409 to 461 of 1,501 found none in the first 5 s, against 982 to 1,063.
- Lists in shared rounds, large commits, and writes with an unanswered attempt are paced but not refused.
- It has not run on many machines.
