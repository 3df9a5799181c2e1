# The target's load again, after the fixes for 300 stores

## Questions

[The first run on 300 stores](full-load.md#why-300-stores-failed) failed in a zone's outage. Its causes have since been fixed in the simulation and on one machine, which has no starved hosts and no tunnels.

| Question | Smallest cluster |
|---|---|
| Do those fixes and the routers' shedder keep the sale that 51 stores already held? | 51 stores and 204 routers, on 48 machines |
| If so: do 300 stores now get through a step and a zone's loss, and at which share of the target's load? | 300 stores and 1,200 routers, on 256 machines |

**The target is still missed, and no share of its load is shown to hold.** At 30% of it, a zone's loss now fails nothing. But these were the first cold steps on 300 stores, and they failed requests at both loads.

## Method

As in [the first run](full-load.md#method), with three changes. A uniform trial measured what each host withheld; then the cluster was started anew, and the starved machines got fewer stores or routers, or none.
The lost zone's machines dropped their own packets from one instant on, so the cut took no time to spread. The seller had eight pieces before each step.
So run I differs from the earlier 10.8% in more than the code. Each figure is from one run. Every shard's check finished, and none found a wrong answer. No ramp ran, and the full load was not offered.

| Run | Commit | Stores | Requests/s | Failed | Longest, s | |
|---|---|---|---|---|---|---|
| F | 9ef0bffb | 51 | 212,500 | 2.7% | 5.3 | No trial. All failures were on three of 19 router machines, with 3.0 to 4.9 CPUs withheld on average |
| G | a2abaea2 | 51 | 212,500 | 0 | 1.1 | The zone's loss had cost 1.8 s before. The read p99 was 8 times the round trip's |
| I | 90ae5aff | 300 | 750,000 | 1.4% | 4.5 | 160,844 writes had an unknown outcome. 28 of 63 seller reports and 6 of 7 full scans failed |
| H | 90ae5aff | 300 | 375,000 | 0.09% | 3.1 | It ran after I. All failures were in the step, 3,613 of them with an unknown outcome |

## Phases on 300 stores

Finish times are seconds from the phase's start, for 50%, 90% and the last. Latencies are p50 and p99 in ms. The ratio is the point reads' p99 over the bare round trip's.

| Phase | H: finished | Read | Ratio | Failed | I: finished | Read | Ratio | Failed |
|---|---|---|---|---|---|---|---|---|
| Steady | | 3.9, 44 | 1.7 | 0 | | 7.2, 60 | 1.6 | 0 |
| Step, 6 s | Splits: 0.5, 0.6, 0.6. Moves: 1.2, 3.5, 5.7 | 6.0, 2,130 | **62** | **1.1%** | Splits: 0.4, 0.5, 0.6. Moves: 1.6, 4.5, 5.8 | 496, 3,408 | **34** | **2.8%** |
| Peak | | 4.4, 72 | **2.6** | 4 requests | | 74, 2,982 | **54** | **2.0%** |
| Backup | Stores: 8.5, 9.5, 9.5 | 4.2, 33 | 1.4 | 0 | Stores: 89, 91, 91 | | | |
| Failover | Survivors lead: 0.75, 0.75, 2.75 | 9.1, 512 | **18** | 0 | 0.74, 0.74, 4.7 | 24, 3,015 | **42** | **2.1%** |
| Outage | | 5.9, 49 | **2.3** | 0 | | 16, 3,015 | **55** | **2.7%** |
| Return | Replicated: 12, 26, 29 | 6.3, 60 | 1.5 | 0 | 25, 39, 44 | 14, 803 | **17** | **0.6%** |
| Final check | Generators: 7.5, 8.0, 21 | | | | 17, 17, 46 | | | |

The moves are those that ended within the step's 6 s; the last of H took 6.7 s. The last moves were those from the saturated stores below.

| Before the step, µs a request | G | H | I | Limit |
|---|---|---|---|---|
| Stores | 173 | 297 | 210 | 90 |
| Routers | 180 | 312 | 234 | 50 |
| **Both, and the ratio to the limit** | **353; 2.5** | **609; 4.4** | **444; 3.2** | 140 |
| Store machines, of eight CPUs: idle, withheld, waiting for the disk | 3.6, 0.9, 0.3 | 5.0, 0.7, 0.2 | 4.1, 0.9, 0.2 | |

The profiles are as before. In I, the stores spent 65% of their CPU time computing, 15% sending and 8% on wake-ups, and the routers 49%, 23% and 17%.

## What stands in the way

- **A cold step lands on 24 stores.** In H, each of the seller's eight pieces got 16,000 requests/s at once, where a store had had 1,800. The split took 0.6 s, and half of the moves 1.2 s.
  The others waited at the busiest sources, which took 8,000 to 9,000 requests/s and refused up to 6,500. One of those had no CPU time withheld and used 0.8 CPUs, so starved hosts do not explain it. Its machine sent 26,000 packets a second, against 7,000 before.
  31 partitions were unavailable for a moment. We did not find what those stores waited for. Spreading large sellers over more pieces on large clusters, or `SPLIT INTO PARTITIONS` ahead, should avoid it; neither has run.
- **In I's outage, a few stores stayed overloaded.** The busiest took 19,000 requests/s and refused 21,600, against a median of 4,900. It used one CPU, and had 0.3 withheld. Up to 276 partitions were unavailable, against 5,800 in the first run.
  Failures began again 14 s after the zone's return, and lasted to the end of the load. We found the cause of neither.
- **Splits that no sale caused are not gone.** As I's load began, two sellers "with 0%" were cut 41 ways.
- **CPU time.** It falls as the load rises, since sparse traffic shares fewer packets, but stays above 300 µs.
