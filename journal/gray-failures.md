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

The simulated handover still took over 5 s in about 1 seed of 20. Each step was measured by itself:

| Step | Handover |
|---|---|
| The response to the report that raises a suspicion already asks for probes | 2.1 to 5.0 s in 30 seeds, and 5.7 s in one of another 40 |
| Wrong guess: one of two lossy stores got no requests. The test now writes to 1,000 sellers | 2.2 to 5.4 s in 100 seeds, a fifth of them over 4.2 s |
| A healthy store with one timed-out write had a late share of 100%, because timely writes are not counted, so a lossy store became the median. The baseline now divides by at least 250 | 1.7 to 3.4 s in 120 seeds |

On processes (`chaos --sale-only --rate 1000`, six stores on four shared CPUs), four stores with 5% loss handed over after 1.6 to 2.1 s, and four behind a
queue of 80 ms after 1.7 to 2.3 s.

**Probes alone missed the target of 5 s at 1% loss.** With two routers and 1,000 requests/s, one run handed over after 14 s and one not within 40 s. The next request on a
connection makes TCP repeat a lost packet within 50 ms, so only 0 to 0.8% of the probes were late; once the store led nothing, 1 to 3% were. The cluster's
read p99 was 4.0 and 4.3 ms in those runs. The connections of 1,200 routers are much sparser, which is not measured. Probes on connections of their own would see
the full loss, but one router that reaches a store only through a tunnel would then mark it slow.

## The kernel's counters

| Option for 1% loss | Verdict |
|---|---|
| A lower threshold than 50 ms | Not built: a fast retransmission takes about one round trip, which any queue exceeds |
| Add lost segments to the late probes | Not built: thousands of requests a second would dilute a queue's late probes, or inflate the share |
| Routers read `TCP_INFO`, and the controller judges lost segments in a window of their own | Chosen. One system call for each store and report |

A segment counts as lost if it was retransmitted and the store's kernel reported no duplicate, so a store that only answers late loses none. Only reports with probes decide: the others cover a second, so
one short outage would appear in three periods. A tunnel counts nothing. Loss on the way back alone is still left to the probes.

Six stores and two routers in a network namespace, 1,000 requests/s, packets dropped by nftables in both directions, three stores in turn:

| Loss | Until the store leads nothing | Read p99 before; from 8 to 19 s |
|---|---|---|
| 1% | 3.9, 3.0 and 3.0 s | 2.5 to 3.7 ms; 3.1 to 4.8 ms |
| 5% | 3.7, 2.6 and 3.0 s | 2.1 to 3.7 ms; 2.9 to 5.1 ms |

No store led again during its 20 s of loss, and no other store was marked slow. The simulation has no such counters, so its lossy stores are still found by probes.

`chaos --faults packet-loss` prints a read p99 near 200 ms, which was taken for a fault after the handover. It is that of the whole run, and comes from the 2 s before each handover: on quiet CPUs it was 186 ms,
and 4.1 and 5.5 ms in the 10 s after the two handovers. With 12 stores, 2,400 partitions and 5% real loss, it was 5.5 ms from 10 to 40 s.
