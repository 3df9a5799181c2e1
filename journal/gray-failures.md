# Lossy stores, and majorities beside missing stores

## Packet loss

With 5% loss on one of 12 stores, the cluster's read p99 rose from 6 to 137 ms, and the store was not marked slow.

| Option, judged by reasoning | Verdict |
|---|---|
| Peers count stalled round trips | Misses a fault on the routers' connections only |
| Routers probe all stores | 360,000 connections at the target size |
| Late requests decide | They may have waited for a lock. The evidence also leaves with the leaderships, which then oscillate |
| Late requests make a suspect, and probes decide | Chosen. A healthy cluster sends no probe, and probes continue while the store leads nothing |

A saturated store is exempt, since its load would saturate the next leader too.

## Several missing stores

After a power loss with two stores missing, 903 partitions waited although 303 had lost a majority. `forget` was refused, and `--force` would have
given up those 303. `forget --partial` waives a store's reports only where the others are a majority. The waiver travels in the controller's witness,
so it comes with the newest membership. As with `forget`, the operator vouches that no running disk is old. The store's replicas in the recovered
partitions are removed, because they could otherwise differ. If a disk was old and the store returns before that removal, it can take part for those seconds.

## Measurement

One run with that loss, on six CPUs and with probe periods of 500 ms: the store gave up its 202 leaderships, and the read p99 was 12 ms, against 5.8 ms
before the fault. One simulated handover then took 5.09 s, so the period is now 400 ms.
