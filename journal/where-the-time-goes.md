# Where the time goes

The main job is a sale at a fixed rate, so its length is given. The tables therefore compare the CPU time that it took, and each request's latency, with the least that the hardware needs.
[The target's load on separate machines](full-load.md) has the latest runs on 51 and 300 stores.

## Method

`scripts/fleet-monitor.py` samples each process's CPU time, its threads' time in the run queue and its metrics, and the machine's steal time, disk and TCP counters.
`scripts/fleet-summary.py` cuts the run into phases, and divides a CPU profile of each node into computing, sending and so on. The kernel's time counts for the function that made the system call.

```console
$ MONITOR_DIRECTORY=step scripts/measure.sh step 90000 --timeout 3s --seed $RANDOM
$ MONITOR_DIRECTORY=backup CLUSTER_FLAGS="--archive $PWD/archive" BACKUP_SECOND=14 scripts/measure.sh step 60000 --timeout 3s
$ MONITOR_DIRECTORY=zone ZONE_OUTAGE="15 32" scripts/measure.sh zone 60000 --hold 45s --timeout 3s
```

## 12 one-CPU stores

Commit 565e0f2d, on an otherwise idle 32-CPU virtual machine, with samples four times a second. Four routers and the controllers share ten CPUs, and the generator has ten.
The step ran three times at 90,000 requests/s, half of them writes. **All three missed the read gate,** with a p99 of 16.9, 20.7 and 11.3 ms; no request failed and no answer was wrong.
The figures are from the worst run, in which the host withheld 1.6 to 4.1 CPUs. The backup and the zone ran once each, at 60,000 requests/s.

### Against the limit

The limit adds up costs that were measured alone: 12 µs for an echo over TCP, 17 µs for a send that wakes its peer, 60 µs for a log write, and 16 µs for an order in Pebble. It has nothing for SQL or Raft.

| | Measured | Limit | Ratio | How the limit is counted |
|---|---|---|---|---|
| Stores' CPU time a request | 101 µs | 30 µs | 3.4 | On three replicas, 0.3 orders and 0.2 updates at half that cost: 19. The run's 5,800 disk writes/s: 4. Batched messages: 7 |
| Routers' CPU time a request | 94 µs | 30 µs | 3.1 | 1.9 round trips with the client, since an order has four: 23. Batched messages: 7 |
| The step's 1.44 million requests | 16 s | 3.9 s | 4.1 | 60 µs each on 22 CPUs. This generator, at 66 µs on ten CPUs, could not offer them in under 9.5 s |
| Point read: p50, p99 | 4.4, 18.7 ms; best run 2.8, 10.6 | 0.15 ms | 29 | Three round trips: client, store and quorum |
| Write: p50, p99 | 16.3, 49.7 ms; best run 12.4, 27.6 | 0.6 ms | 27 | Seven round trips and one disk write of 0.28 ms |

### Phases

Times are seconds from the phase's start. CPU shares are the mean until 90% had finished. The causes are read from the samples and events, and were not isolated by experiment.

| Phase | Finished: 50%, 90%, last | Limit | Read p50, p99; write p50, p99, ms | Stores busy; routers' CPUs | Why the last were last |
|---|---|---|---|---|---|
| Preload of 400,000 orders | Stores: 10.3, 10.6, 10.6 | 1.6: 48 µs an order on 12 CPUs | A batch's commit takes 55 | 34%; 1.0 | More work. One store is at 97% and the median at 24%. Half of the orders are one seller's, and every client waits for those |
| Steady | Open loop | | 4.5, 16.3; 15.9, 40.4 | 70%; 8.5 | |
| Step: detection, split and spread | Stores within 1.25 times the mean load: 0, 5.4, over 6 | 0: the seller's size had spread it | 6.1, 23.3; 20.7, 59.9 | 76%; 8.2 | More work. The seller has 8 pieces for 12 stores, so the busiest take 12,700 requests/s and the median 10,100. Nothing was split |
| Peak | Open loop | | 3.6, 12.9; 14.6, 32.3 | 76%; 8.6 | Lists of 8 pieces have a p99 of 58 ms |
| Backup to the archive, with the feed | All: 1.9 | Not counted | 2.5, 9.1; 12.4, 24.1 | 80%; 7.6 | Waiting for turns: exports get 8% of each CPU. Single stores were not timed |
| Failover of a silent zone | Survivors lead: 1.05, 1.05, 1.05. Longest request 1.16 | 0.8: the time until a peer counts as dead | 2.2, 860; 13.2, 778 | 32% on the survivors; 3.2 | A fault. All wait for the same timeout, and requests for the lost stores fill the clients' connections, so the others wait too |
| The zone's return | All replicated: 7.8. The slowest promotions of its four stores took 2.8 to 7.0 | About 2: 17 s of writes at 16 µs an order, beside the load | 2.0, 48.6; 11.9, 94.2 | 84%; 7.8 | More work: the hot pieces' backlog, and a probation of a quarter of the time behind |
| Final scan of 3.4 million rows | 5.5 | 0.3: about 1 µs a row on 12 CPUs | | 14%; 1.0 | Waiting: one connection reads everything, and its generator and router use a CPU each |

### Computing, sending, disk and waiting

Shares of the role's CPUs from the step to the end. The profiles are of the step's first 5 s.

| | Stores, 12 CPUs | Routers, 10 CPUs |
|---|---|---|
| Computing | 48% | 38% |
| Allocation and garbage collection | 5% | 3% |
| Sending; receiving | 8%; 3% | 32%; 7% |
| Disk: flushes and compactions; system calls | 5%; 1% | |
| Wake-ups and polling | 5% | 4% |
| Waiting for requests, or for the host | 24% | 15% |
| Runnable threads that wait for a CPU | 0.13 a store | 1.6 a router |

The one disk is busy 66% of the time, with 5,800 writes/s of 0.28 ms. No write stalled for a compaction.

| Mean time in the router, ms | 90,000 requests/s | 60,000 | What it waits for |
|---|---|---|---|
| `INSERT` | 1.2 | 0.5 | One of two asks the leader |
| `SELECT`, lists included | 3.1 | 1.3 | The same, and the quorum's confirmation, which a busy store [paces](store-cpu.md) by up to 1 ms |
| `COMMIT`, `UPDATE` | 11.8 | 7.9 | Log writes, which the leader and its follower each pace by up to 6 ms. That is inferred: the disk explains 0.6 ms |
| The generator's own lag: p50, p99 | 0.2, 3.3 | 0.1, 2.3 | Its scheduler |

### The three largest items

1. **The routers are the busiest machines.** They use 85% of their CPUs, nearly half of it in socket calls, and their threads queue for them.
2. **Stores compute for 63 µs a request,** against 19 for Pebble alone. At 76% busy, any stall or stolen CPU shows in the p99.
3. **Writes mostly wait,** for the pacing that saves CPU time. That is within the write gate, but it keeps 500 connections busy.

## Questions for separate machines

One machine cannot run 300 stores and 1,200 routers [under load](fleet-limits.md#the-limits-of-one-machine), and the last [51 stores](fleet-runs.md#51-stores) missed the limits on starved router machines.

| Question | Smallest cluster |
|---|---|
| With room on the router machines, does a zone's loss stay under 2 s? What does a request cost at a sixth of the size? | 48 stores and 192 routers, on 46 machines |
| Where does the time go at full size, and what breaks first: the barrier, the feed, lists of 120 pieces, the failover of 20,000 leaders, or their return? | 300 stores and 1,200 routers, on 256 machines of eight cores |
| After that run collapsed: do its fixes let the same step and loss pass, at a load that these hosts can carry? What breaks next? | The same |
| Do lists of over 32 pieces now survive a step and the loss of a zone? Up to which load? | 120 stores and 480 routers |

## Separate machines

The machines are virtual, with eight cores, and their network is a tunnel on those cores. A store machine has two stores, and a router machine 12 routers and a generator that offers 5,000 requests/s, 80% of them reads.
Each store has 600 replicas, but under 100 MiB of data. A third of the routers are cut from the controllers. The feed goes to one S3 server, beside a backup, full scans and a seller report each second.
The hot seller has 50 MiB, which its size spreads over 8 pieces. At the peak a zone falls silent with the leading controller, loses power, and starts again after 22 to 24 s. Each figure is from one run, with samples once a second.

Hardly any message shares a packet here, so the limit counts each one. A read needs two answers from stores, and a write five sends, three log writes and three applications: **90 µs** a request.
A router needs 1.4 round trips with its client and two sends: **50 µs**. A point read needs one bare round trip, and a write two.

### 48 stores

192 routers took 80,000 requests/s, on a merge of cd899a93 and the [changes for slow stores](slow-stores.md). No request failed, and no answer of 8.9 million was wrong. **The longest took 2.65 s.**

| Phase | Finished: 50%, 90%, last, s | Read p50, p99; bare round trip, ms | Write p50, p99, ms | µs a request: stores, routers | Why the last were last |
|---|---|---|---|---|---|
| Preload of 1.1 million orders | Generators: 10.3, 10.5, 11.1 | | | | Stolen CPUs |
| Steady | | 4.6, 45; 3.6, 32 | 13, 79 | 310, 237 | |
| Step of 1 s | Longest request of each generator: 0.26, 0.28, 0.30 | 4.1, 39; 3.1, 22 | 11, 76 | 304, 228 | Nothing was split: 8 leaders took 5,400 requests/s each, and the median store 1,500 |
| Backup of 348 MiB | Stores: 13.8, 18.8, 20.8 | | | | Waiting: exports used 1% of a CPU. Each partition takes four requests to S3 |
| Failover | Longest request: 1.56, 1.67, 1.90 | 16, 893; 4.5, 38 | 25, 909 | 261, 292 | Lists, which need every piece. One took 2.56 s when the next controller cut the seller into 32 |
| Return | Partitions replicated: 7.9, 10.0, 13.9. Longest request: 2.42, 2.59, 2.65 | 8.4, 242; 4.6, 53 | 20, 422 | 439, 274 | Lists again, 1 to 2 s after the restart |
| Final check | Generators: 15.6, 22.1, 36.0 | | | | A slower machine: its host withheld 4.3 CPUs |

A second sale, without a fault, rose in 40 s to a share of 35% and to 200,000 requests/s, which is the target's load for each store. None failed, and the longest took 1.75 s, on a router machine that lost 3.2 CPUs.
The other 15 stayed under 0.91 s. A request cost 238 and 179 µs. A full scan of 3 to 8 million keys took 10 to 31 s in both sales, at 3% of the stores' CPUs.

### 300 stores

Commit aa4c2e58, with 60,000 partitions, on 256 machines, which is all the 2,048 cores that we could get. Five router machines failed to start or to preload, so 1,140 routers took 475,000 requests/s: 38% of the target.
**The sale collapsed at the step, and did not recover in its 85 s.** 28% of the requests failed, and the longest took 6.0 s. No higher load was tried.

67 of the 95 generators finished their check in the time that we gave them, with no wrong answer in 26.5 million operations. The latencies are theirs, which leaves out most of the slowest machines.

| Phase | Finished: 50%, 90%, last, s | Read p50, p99; bare round trip, ms | Write p50, p99, ms | Failed | Why the last were last |
|---|---|---|---|---|---|
| `CREATE TABLE` | 23 | | | | |
| Preload of 3.5 million orders | Generators: 21, 31, 63; two never | | | | Slower machines, with 2.5 to 4.7 CPUs stolen |
| Steady | | 15, 3,015; 11, 148 | 38, 1,704 | 0.8% | Slower machines. All failures are of two generators with a round trip over 40 ms. The 55 under 15 ms had a median p99 of 97 ms |
| Step: split into 128 | Splits: 1.35, 1.35, 2.6 | 26, 3,015; 12, 175 | 40, 1,917 | 1.6% | One replica set's links were already saturated |
| Step: spread | Moves: 5.5, 6.5, never | 2,163, 4,260; 13, 159 | 42, 3,015 | 7% | Waiting: no move started until 3.4 s after the splits. Three of 64 never left their [leaderless sources](retry-congestion.md) |
| Backup | Failed after 4.4 | | | 14% | A lookup of routes timed out at the controller |
| Failover | Survivors lead: 2.4, 4.4, over 5 | 3,015, 4,915; 11, 210 | 48, 3,015 | 52% | A fault on top of the collapse: 2,100 partitions stayed unavailable |
| Return | Partitions replicated: 30, 39, over 53 | 3,015, 4,915; 10, 185 | 38, 3,015 | 32% | Waiting: the controllers passed their leadership on twice, and gave no status for 25 s |
| Final check | Generators: 34, 38, 39; 28 unfinished | | | | Slower machines, and the unavailable partitions |

| Steady phase; mean CPUs of a machine's 8 | Store machines | Router machines |
|---|---|---|
| hotsplit: computing, with allocation and compactions | 0.69 | 0.89 |
| Sending and receiving | 0.15 | 0.37 |
| Wake-ups and polling | 0.19 | 0.44 |
| Disk calls. The disk is busy 48% of the time, at 0.57 ms a write | 0.03 | |
| The tunnel, the monitors and the generator | 1.5 | 1.4 |
| **Withheld by the host** | **2.0**; up to 5.1 | **2.1**; up to 5.3 |
| Idle | 3.5 | 2.9 |
| µs a request, and the ratio to the limit | 338; 3.8 | 331; 6.6 |

The profiles behind those shares are from the peak. So the machines mostly waited, for the network and for each other. The largest causes:

1. **Retries kept saturated links saturated,** so seven of the hot seller's 128 pieces had no leader. Every list needs them, and waiting lists took all the clients' connections for reads.
2. **The feed never advanced,** and lagged by 154 s. The first backup's 1,200 workers shared 16 idle connections to S3, and used up the collector's ports within 15 s.
3. **Leaders never stood still.** 50 to 95 stores counted as slow at a time, and the planner made 45,000 transfers, most without any load. In the steady phase one request in eight had a failed attempt.
4. **Eight small sellers were cut 10 to 75 ways** in the load's first second, before most stores had reported it.

The fixes are in [retries](retry-congestion.md), [the controller](controller-overload.md), [slow stores](slow-stores.md) and [false hot values](false-hot-values.md). The S3 client now keeps its connections.

### 300 stores again

Commit e0c37367, on other machines. 17 router machines that had not preloaded within 30 s offered no load, and the others 3,500 requests/s each: 290,000 through 996 routers, or 23% of the target.
**It missed again: 6.4% failed, and the longest request took 5.0 s.** 79 of the 83 generators finished their check, with no wrong answer in 26.3 million operations. The hosts withheld 1.4 to 1.6 CPUs of each machine.

| Phase | Finished: 50%, 90%, last, s | Read p50, p99; bare round trip, ms | Write p50, p99, ms | Failed | Why the last were last |
|---|---|---|---|---|---|
| Steady | | 8.4, 410; 6.0, 77 | 23, 244 | 0 | Slower machines. A request cost 441 and 392 µs |
| Step: 104 pieces became 152, then 256 | Splits: 3.2, 3.2, 3.3 | 18, 713; 9.0, 84 | 49, 860 | 0.4% | More work: [late lists multiplied the reads](wide-lists.md), and counted as the seller's load |
| Peak | | 23, 2,458; 14, 119 | 55, 959 | 0.6% | Three quarters of the failures are the hot seller's lists |
| Failover | Survivors lead: 2.6, 4.6, 4.6 | 1,589, 4,456; 8.8, 157 | 57, 3,015 | 5.6%, then 25% | A fault: cutting the zone off took 3.4 s. Up to 1,300 partitions had no leader. In the one replica set that we examined, the two remaining stores were silent to each other for seconds at a time |
| Return | Partitions replicated: 5.7, 19, over 82 | 32, 3,113; 4.4, 74 | 31, 2,556 | 2.2% | One replica set's links stayed saturated, and about 90 partitions had no leader until after the load |
| Backup | 98% of the partitions within 165 s | | | | Waiting for those partitions, as did the feed from the peak on |
| Final check | Generators: 73, 76, 83 | | | | The same |

The controller answered throughout, and the feed's lag stayed under 4 s before the step.

### 120 stores

Commit edb11fc5, with the lists' fix, 24,000 partitions and 480 routers, at 200,000 requests/s. No answer of 20 million was wrong, and **3 requests failed,** after 3.0 s. None of the 132 reports failed.

| Phase | Finished: 50%, 90%, last, s | Limit, s | Read p50, p99; bare round trip, ms | Write p50, p99, ms | Why the last were last |
|---|---|---|---|---|---|
| Preload of 1.8 million orders | Generators: 20.9, 21.6, 22.4 | | | | Waiting: each batch is a transaction over up to 128 partitions |
| Steady | | | 6.2, 109; 4.8, 63 | 18, 174 | Slower machines: up to 5.3 CPUs stolen |
| Step: split into 80, and spread | Splits: 1.35, 1.41, 1.53. Moves: 1.8, 2.2, 2.5. Longest request: 1.3, 1.6, 1.7 | 1: the step's length | 6.7, 130; 4.8, 65 | 19, 236 | Lists, with a p99 of 1.1 s |
| Backup of 781 MiB | Stores: 36, 42, 43 | | | | Waiting: one S3 server takes 540 partitions a second |
| Failover | Survivors lead: 1.5, 1.5, 2.5. Longest request: 2.2, 2.3, 3.0 | 0.8 | 11, 983; 3.7, 33 | 18, 934 | A fault: cutting the zone off took 1.7 s, and a list needs all 80 pieces. Writes took at most 1.6 s |
| Return | Partitions replicated: 10.5, 12.6, 14.7. Longest request: 1.8, 1.9, 1.9 | | 7.1, 141; 4.3, 47 | 20, 236 | Lists |
| Final check | Generators: 16, 24, 39 | | | | The last two waited for their full scans, which took 31 to 60 s |

| Whole sale; mean CPUs of a machine's 8 | Store machines | Router machines |
|---|---|---|
| hotsplit: computing, with allocation and compactions | 0.75 | 0.59 |
| Sending and receiving | 0.16 | 0.35 |
| Wake-ups and polling | 0.16 | 0.32 |
| Disk calls. The disk is busy 32% of the time, at 0.40 ms a write | 0.03 | |
| The tunnel, the monitors and the generator | 1.6 | 1.7 |
| Withheld by the host | 1.0 | 1.0 |
| Idle | 4.3 | 4.1 |
| µs a request, and the ratio to the limit | 325; 3.6 | 252; 5.0 |

**Raising the load.** A ramp of 60 s then took another seller to 35%, and the rate to 487,500 requests/s, the target's load for each store. A request's cost fell from 590 to 350 µs, because more messages shared packets.

| Requests/s | What broke |
|---|---|
| 300,000 | Router machines that lost 2.4 to 3.6 CPUs ran out of connections for reads. Three of 38 generators failed 2 to 34% of their worst 10 s |
| 467,000 | One replica set stalled for some seconds. Every generator had requests of 3 s, and the median one failed 0.07% of its requests in those 5 s |
| 484,000 | The median read took 0.8 s, and the feed lagged by 5.2 s. No store machine averaged over 4 of its 8 CPUs in the ramp |

## Against the requirements

| Requirement | 48 stores | 120 stores | 300 stores |
|---|---|---|---|
| No wrong answer, also after the zone's power loss | Met | Met | Met in the 146 of 178 shards that finished their check |
| No request over 2 s | **2.65 s** | **3.0 s** | **6.0 s; 5.0 s** |
| At most 0.1% failed | Met | Met; **missed in the ramp** | **28%; 6.4%** |
| Read p99 within twice the bare round trip's | Met in the steady phase: 1.4 | Met in the steady phase: 1.7 | **20; 5.4** |
| The same over the whole sale | **8.7** | **10** | **23; 39** |
| CPU time a request within 25% of 48 stores, at the same load for each | 547 µs in the steady phase | 527: met | 669: met. **Missed from the step on** |
| 250,000 writes/s and 1,000,000 reads/s | | | **Not reached.** The 60 s ramp did not run at this size |

The last fixes have not run on 300 stores. Multiplying the 120 stores' 450,000 requests/s by 2.5 would give 1.1 million, but that is **extrapolated,** and the failures above grew with the number of routers and pieces.

## What stands in the way

- **A list waits for the slowest of all pieces, several times.** The hot seller's lists were the longest requests of nearly every phase. They need an answer that does not ask every piece.
- **Each message is a packet.** The store machines that collapsed sent 80,000 to 110,000 segments a second with half of their CPUs idle or stolen, and Raft shares that queue. One set of connections for all routers of a machine would cut the packets; it was not built.
- **The hosts.** With a quarter of the CPUs withheld, 50 to 95 of 300 stores were slow at any time. These runs cannot tell how dedicated machines would do.
- **A full scan reads 16 to 128 partitions at a time, in key order,** whatever the cluster's size. It managed 400 to 800 partitions a second, with the stores' CPUs 3% busy with it.
