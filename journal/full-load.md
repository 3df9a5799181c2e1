# The target's load on separate machines

## Questions

One machine has no packets to speak of, and cannot give a store 200 to 1,200 routers under load.

| Question | Smallest cluster |
|---|---|
| At the target's load for each store, with cluster version 5's budgets: what do the product, the tunnel and the hosts each take, and what breaks first in a step and a zone's loss? | 51 stores and 204 routers, on 48 machines |
| Do the designs for sparse traffic and wide lists cut the packets and the CPU time there, against 088bac11? Does the sale then pass? | The same |
| If it does: which share of the target's load do 300 stores hold? | 300 stores and 1,200 routers, on 256 machines |

**The target is missed.** On 51 stores the sale now meets the limits on failures and on the longest request, but not the one on the read p99. On 300 stores, no share of the load is shown to hold.

## Method

The machines, the load and the faults are those of [the earlier runs](where-the-time-goes.md#separate-machines): eight virtual cores, a network that is a tunnel on those cores, 80% reads, 1.6% lists, and 600 replicas a store with little data.
The feed, a backup, full scans and a seller report each second run beside the load. A third of the routers are cut from the controllers. At the peak a zone falls silent with the leading controller, loses power and returns.

Before each run, a CPU test of 4 s (`fleet.py speed`) gave each machine one to three stores, or its number of routers. For the sales of D and E, each generator's share was also set beforehand, from the CPU time that its host withheld in a trial of 13 s.
**The stores were not moved after that trial.** Each figure is from one run, with samples once a second. Latencies count from a request's scheduled time. No finished check found a wrong answer, and in the sales all finished.

| Run | Commit | Stores, routers | Requests/s | Failed | Longest, s | What it showed |
|---|---|---|---|---|---|---|
| A | 0b99f94a | 51, 204 | 212,500 | 13% | 6.0 | Slow lists used up the clients' 960 connections a machine |
| B | 89a38e79 | The same | The same | 0 | 3.05 | The routers refused 224,000 requests in the backlog after the failover |
| C | b8da6799 | The same | The same | 0.07% | 3.7 | Shared confirmations raised the read p50 from 6 to 10.5 ms, so f04fd619 changed that default. One starved router machine had all failures. The ramp did not start |
| D, step | 17ba2a14 | The same | The same | 0 | 1.77 | Below |
| D, ramp of 60 s | 17ba2a14 | The same | The same | 0 | 1.57 | The zone was only cut off, and only in the last seconds |
| E, the uniform trial | 17ba2a14 | 300, 1,200 | 1,250,000 | 1.4% | 5.2 | Four of 110 router machines had 86% of the failures. Hosts withheld about four CPUs from three of them |
| E, step | 17ba2a14 | The same | 750,000 | **10.8%** | **6.1** | Below. No lower load and no ramp ran at this size |

From B on, the clients had 200 connections a router, and A ran on another processor family. So the gain from A to B is not the code's alone.

## Phases

Finish times are seconds from the phase's start, for 50%, 90% and the last. Latencies are p50 and p99 in ms. The ratio is the point reads' p99 over the bare round trip's: for all machines together, and for the median router machine.

### 51 stores (D, step)

| Phase | Finished | Read | Write | Round trip | Ratio | Why the last were last |
|---|---|---|---|---|---|---|
| Preload | Generators: 8.0, 8.5, 10.3 | | | | | A slower machine: 4.3 CPUs withheld |
| Steady | Open loop | 6.5, 133 | 20, 227 | 4.5, 33 | **4.1**; 1.9 | One router machine had 4.2 CPUs withheld |
| Step | Longest request: 0.18, 0.20, 0.41 | 6.5, 107 | 21, 168 | 4.4, 36 | **3.0**; 1.6 | More work. The seller kept its 8 pieces, whose leaders took 13,000 requests/s against a median of 3,300 |
| Peak | Open loop | 6.7, 41 | 21, 77 | 4.3, 25 | 1.7; 1.7 | |
| Backup | Stores: 7.4, 7.4, 7.4 | 6.5, 47 | 21, 88 | 4.2, 25 | 1.9; 1.6 | No tail |
| Failover | Survivors lead: 1.2, 1.2, 1.2. Longest request: 1.59, 1.70, 1.77 | 12, 746 | 22, 778 | 3.9, 21 | **35; 57** | A fault; the limit is the 0.5 s of silence. The hot seller's lists took 0.6 s longer than any point request |
| Outage | Open loop | 11, 76 | 23, 113 | 4.0, 27 | **2.8; 5.1** | Waiting for the only other voter (inferred). The seller was cut to 24 pieces |
| Return | Replicated: 9.2, 11.9, 13.2 | 12, 115 | 25, 186 | 4.1, 24 | **5.0; 6.5** | More work: the stores use 277 µs a request. The seller was cut to 48 pieces |
| Final check | Generators: 11.6, 15.4, 18.7 | | | | | More work: the last had large shares (inferred), and no CPU time withheld |
| Whole sale | | 7.9, 397 | 21, 188 | 4.1, 27 | **15; 24** | |

In the ramp, the ratios were **20** and 1.9 while the share rose, and 1.6 and 1.8 at the peak.

### 300 stores (E, step)

This was no cold step: the hot seller already had 128 pieces. The cut took from second 32 to 39 to reach all machines, the power was lost at 41, the links healed from 51 to 59, and the stores started at 60 to 63.
Two store machines and one router machine still had broken links after the load. So the times of the failover and the return are not the product's alone.

| Phase | Finished | Read | Write | Round trip | Ratio | Failed | Why the last were last |
|---|---|---|---|---|---|---|---|
| Preload | Generators: 16.3, 16.9, 18.8 | | | | | | Slower machines: 2 to 3.7 CPUs withheld |
| Steady | Open loop | 12, 909 | 24, 397 | 4.9, 67 | **14; 2.9** | 418 | Slower machines: up to 30 stores were marked slow. The longest request took **4.0 s** |
| Step | Longest request: 1.6, 1.9, **2.3** | 11, 721 | 22, 311 | 4.9, 71 | **10; 2.5** | 0 | The same, with 33 stores |
| Peak | Open loop | 12, 225 | 23, 262 | 4.8, 66 | **3.4; 2.5** | 0 | |
| Backup | 122 in all | | | | | | It began 8 s before the cut, and ended only after all partitions served again |
| Failover | At second 38, the survivors led 99.5% of the partitions | | | | | | The slow cut |
| Outage | Never stable | 3,015, 4,915 | 44, 3,015 | 6.0, 263 | **19; 27** | **31%** | Waiting for starved voters; see below |
| Return | Replicated: 5.1, 18.8, 69 | 1,458, 3,768 | 39, 3,015 | 3.7, 88 | | **3.2%** | A fault: two stores stayed down until the links were repaired |
| Final check | Generators: 53, 54, 59 | | | | | | All waited, probably for the last 270 unavailable partitions |

The feed lagged by up to 92 s, against 0.5 s on 51 stores. 39 of 73 seller reports failed.

## Computing, sending, disk and waiting

Microseconds of CPU time a request before the step, on the machines of the stores and routers:

| | 51 stores | 300 stores, 60% of the load | 300 stores, all of it, uniform | Limit |
|---|---|---|---|---|
| Stores | 184 | 221 | 166 | 90 |
| Routers | 163 | 262 | 195 | 50 |
| **Both, and the ratio to [the limit](where-the-time-goes.md#separate-machines)** | **347; 2.5** | **483; 3.5** | **361; 2.6** | 140 |
| Tunnels | 117 | 175 | 128 | |
| Generators | 87 | 122 | 87 | |
| Withheld by the hosts | 164 | 400 | 216 | |
| Waiting for the disk | 28 | 44 | 30 | |
| Idle | 704 | 1,201 | 629 | |
| Packets a request | 4.5 | 4.5 | 4.5 | |

At the limit, the full load needs 175 of these 2,000 CPUs. The product took 450 and the tunnels 160. The hosts withheld 270, and 780 were idle.

| Profiles | Computing | Sending | Receiving | Wake-ups and polling | Garbage collection | Disk calls and compactions |
|---|---|---|---|---|---|---|
| Stores, of 51; of 300 | 65%; 63% | 13%; 14% | 2%; 3% | 10%; 9% | 7%; 7% | 3%; 4% |
| Routers, of 204; of 1,200 | 46%; 45% | 26%; 26% | 6%; 5% | 18%; 19% | 4%; 5% | 0 |

A request mostly waits. The median read on 300 stores took 11.6 ms: 4.9 for one bare round trip, and under 1 for the CPU time and the run queues of stores and routers, by their means.
The other 6 ms are about the round trip of a confirmation, which is the product's waiting (inferred; no request was traced). On 51 stores that remainder was under 2 ms. A disk write took 0.5 ms.
The tail follows the hosts: the median store machine had 0.7 CPUs withheld, but a tenth had over 3.3. Among 51 stores, the worst had 2.6 at the peak.

## Packets, against 088bac11

Alternate uniform runs of 10 s on the machines of run C, without the feed. They have b8da6799's shared confirmations, which are no longer the default on such a network.

| | Stores, µs | Routers, µs | Tunnels, µs | Packets a request | Read p50, ms |
|---|---|---|---|---|---|
| 088bac11 | 152, 156 | 163, 168 | 127, 130 | 5.4, 5.4 | 12.3*, 11.0* |
| b8da6799, `--datagrams=false` | 157, 153, 160 | 148, 147, 150 | 109, 112, 111 | 3.5, 3.7, 3.7 | 16.3, 13.6*, 17.7 |
| b8da6799 | 130, 155, 163 | 153, 153, 153 | 80, 98, 100 | 2.7, 3.0, 3.1 | 20.7*, 14.0, 13.1 |

The first run of 088bac11 did not start, because its tables were not ready. In the runs with a star, one starved generator of 19 left no result, which also flatters their latencies. The last run of b8da6799 failed 1.8% of its requests.
Its first had 428 operators running and unusually idle store machines, so its 130 and 80 µs are doubtful. The packets fell by over 40%, and the tunnels' time by a quarter. The product's own CPU time fell by 2 to 5%, and reads became slower.

## Why 300 stores failed

The elections succeeded. Then the sets with a starved voter lost their quorums, and 2,500 to 5,800 partitions were unavailable until the zone returned.

1. **A partition needed both of its remaining voters.** Hosts withheld three to five of eight CPUs from 28 of the 200 surviving stores. With three voters, the slow marks had kept most traffic from them.
2. **Those stores won elections.** They led 1,800 partitions before the loss and 4,800 after it. One that had been marked slow for 30 s went from none to 198. `getElectionRank` ignores the mark.
3. **Their machines' networks saturated.** On four that we examined, the packets sent rose from 2,500 to 5,000 a second to 18,000 to 25,000, and 600 to 1,000 segments a second were resent, against about 20 elsewhere. The slow marks gave round trips of up to 690 ms.
4. **Their peers declared them dead.** Survivors did that to each other 85 times in the outage, 50 times to a starved store, against 3 times in the 30 s before. The median lasted 4.1 s, and a tenth over 18 s.
   A leader without a live quorum refuses requests, so one declaration stopped 160 to 290 partitions of a healthy store. In one pair the starved store never declared its peer dead in 18 s, so only its sending seems to have been blocked.
5. **Retries kept it so** (inferred, as in [the model](retry-congestion.md)). The stores refused 377,000 requests a second, against 14,000 before, and 31 stores had 87% of those. The healthy partners refused up to 26,000 a second each, and their tunnels used 0.9 CPUs.
   The pacing is for each router and partition, and 1,200 routers seldom have two requests for the same one.
6. **The clients' connections spread the failure.** Requests for under a tenth of the partitions held them for whole timeouts, and 78% of all failures were never sent. That is also why a point read took 4.9 s: up to 3 s in the generator's queue, and 1.9 s in the router.

The demotions were slow too. On 51 stores, all 10,225 took 2.1 s. Here 6,537 of 60,263 had ended when the zone returned, with about 1,000 operators pending, probably on the partitions without a leader. They would not have restored a quorum.

### Splits that no sale caused

| Split | Cause |
|---|---|
| Eight sellers with "0%" or 1%, cut 4 to 22 ways as a load began | They hold the generators' contended rows. By the generator's code, each gets about 0.2% of the requests, and a store's mean is 0.33%. A rise from idle counts from a quarter of that mean, and its extrapolation sets the number of pieces |
| The hot seller, from 8 to 128 pieces, 4 s after the uniform load had ended | The trial's final check was reading it, and it had 4% of that load. The step's final check took it to 256 |
| Six small sellers, cut 27 to 83 ways | Four during the final check, and two under the sale, after the loss. The cause is not known |
| Six single orders "with 1%", all after the loss | Not known. No client sends a row that much. Run A had one too |

## Wrong guesses

- We took the stores named in the generator's errors for the culprits. Each line is one example of its kind: the store named for 206,000 unknown outcomes kept its 338 leaderships throughout.
- We suspected the timeout of 500 ms. The silences lasted for seconds, so no timeout that fits a failover of 2 s would have covered most of them.
- We suspected the hot pieces. The partitions were lost by pairs of stores, in their hundreds.
- A CPU test of 4 s on idle machines did not predict what the hosts withheld under load. Passing on 51 stores said little, because no store of run D was starved.

## Against the requirements

| Requirement | 51 stores (D) | 300 stores (E) |
|---|---|---|
| No wrong answer | Met | Met, in all 110 shards |
| No request over 2 s | Met: 1.77 s | **6.1 s; 4.0 s before any fault** |
| At most 0.1% failed | Met: none | **10.8%**; 0.002% before the loss |
| Read p99 within twice the bare round trip's | **Missed.** Met by the median machine until the loss, and by all together only at the peak and in the backup | **Missed in every phase** |
| 300 µs a request | **347** | **361** at the full load, **483** at 60% |
| 1,250,000 requests/s | The same load for each store | **Missed.** Offered for 13 s without a sale or a fault, and 1.4% failed |

## What stands in the way

- **A starved voter beside a lost zone.** 28 such stores made up to 5,800 partitions unavailable. Nothing moves the replicas of a store that stays slow before the loss. These runs cannot tell how dedicated machines would do.
- **Refusals cost as many packets as answers, and Raft shares their queue:** 377,000 a second. A router would have to pace by replica set, and a refusal say that the quorum is missing. Neither is built.
- **Elections ignore slow marks:** 3,000 more leaderships on the starved stores.
- **Packets.** At 4.5 a request, sending, receiving and wake-ups take half of the routers' time and a quarter of the stores'. Shared confirmations cut the packets to 3, but cost the reads a round trip.
- **The read p99 through a failover.** Requests wait for about 1 s. On 51 stores that alone was over 1% of a sale of 77 s, whose p99 was 397 ms.
