# Scale measurements up to f897b38

"This version" is f897b38. [Scale](../docs/scale.md) has the current figures.

Results from separate machines, and from a whole deployment on [one machine](#one-machine). Each figure is measured, in one run, unless it is marked as
extrapolated. Every run under load ended with the [benchmark's checks](../docs/benchmark.md#the-checks) and had no wrong answer, unless it is marked as unchecked.

| Target | Machines | Result | Met |
|---|---|---|---|
| No violation under power loss, cuts, pauses and clock jumps | separate | 48 faults, 2.0 million operations | yes |
| Writes resume within 2 s of a store's failure | separate | Longest request 1.3 s on 6 stores. After the loss of a machine among 295 stores: 1.9 s, and one request failed | partly |
| 300 stores and 1,200 routers pass the checks with stale routers and a lost machine | one | 800 requests/s: none failed, the longest took 1.6 s | yes |
| | separate | First release: passed, with 0.7% failed. Second release: 0.3% failed after the loss, unchecked | partly |
| 250,000 writes/s | separate | First release: uniform load all answered for 20 s, and 100,000 in a 35% sale | partly |
| A 10 GB partition moves under 20,000 writes/s without delaying a request by 2 s | separate | None failed. The longest took 1.2 s under orders and updates, and 0.15 s under single-row inserts | yes |
| The cutover of a move pauses under 100 ms | separate | Longest request in that second: 36, 55 and 80 ms in three large moves | yes |
| A controller failover disturbs no request | separate | None failed; the longest took 0.4 s, and 0.7 s in the seconds before | yes |
| A restart of all routers disturbs no warm request | one | SIGTERM: none failed; on routers that stayed up the longest took 0.26 s | yes |
| | separate | SIGKILL: 0.5% failed; latency was normal after 20 s | partly |
| A map change reaches 99% of 1,200 routers in 1 s | one | p99 0.15 s without load, and 0.75 s in a sale (800 routers) | yes |
| | separate | Second release: p99 1.08 s in a sale | no |
| An idle store with 600 replicas uses under 2% of a core | one | 0.8 to 1.4% with 5 peers, 1.7% with 20 | yes |
| Throughput per store at 96 stores is 85% of that at 6 | separate | About 45% | no |
| A sale sustains 0.9 times the uniform rate, and 2.5 times the rate without splitting | separate | [0.76 and 2.3](#a-sale-on-24-stores), in three runs of five | no |

## One machine

`TestDeployment` starts 3 controllers, 300 stores and 1,200 routers as real processes, and creates a table group of 60,000 partitions. Eight more
routers stay up while the others restart. It needs 16 CPUs, 60 GB of memory and 16,000 threads.

```sh
HOTSPLIT_FULL_SIZE=1 go test -tags gms_pure_go ./test/scale -v -timeout 20m -run Deployment \
    -stores 300 -routers 1200 -partitions 60000 -phase 10s -rate 800
```

The figures are from 16 CPUs of a virtual machine (AMD EPYC) whose other 16 were busy, in one run for `restart` and `outage` and one for the rest.
Stores and routers run at a lower priority than the controllers, with `GOMAXPROCS` 2 and 1. The sale keeps 10 CPUs busy, so latencies show
the shared CPUs more than the design. An earlier build at 1,000 requests/s with skewed sellers saturated them and failed 0.15% of its requests, with no wrong answer.

| Subtest | Scenario | Failed | p50 / p99 / longest |
|---|---|---|---|
| `map` | From an `ALTER TABLE` that splits to its arrival at a router; 20 splits, no load | | 69 ms / 150 ms / 0.32 s |
| `sale` | The same for 10 splits during the ramp, at the 800 connected routers | | 162 ms / 746 ms / 1.08 s |
| | Ramp to 35% and 32 pieces, with 400 routers cut from the controllers | 0 of 34,066 | 4 ms / 260 ms / 1.05 s |
| | SIGKILL of five stores that lead pieces | 0 of 22,100 | 4 ms / 647 ms / 1.61 s |
| `restart` | Routers that stay up, before the restart | 0 of 1,999 | 3 ms / 15 ms / 26 ms |
| | The same while 1,200 get SIGTERM and start again | 0 of 8,662 | 5 ms / 78 ms / 0.26 s |
| | Clients of the 1,200, which reconnect and retry for 60 s | 0 of 17,478 | 63 ms / 40 s / 41 s |
| `outage` | Routers that stay up, while all nodes are cut from the controllers for 60 s and 1,200 routers restart | 0 of 11,865 | 2 ms / 13 ms / 0.10 s |
| | The same in the 16 s from the end of the cut until all routers serve | 0 of 3,247 | 4 ms / 25 ms / 69 ms |

With 150 stores, 600 routers and 15,000 partitions (`-phase 4s`), the sale's p99 was 66 ms, and the longest request after the loss took 0.49 s.

| Measure | Result |
|---|---|
| Idle store with 600 replicas and 5 peers | 0.76% of a core, 71 MiB |
| Idle router | 0.10% of a core, 23 MiB |
| Three controllers together | 0.32 cores idle, 0.35 in the sale, 0.82 during the restart under load |
| `CREATE TABLE`, two tables | 47 s and 58 s |
| Restart of one router, until it accepts a client | 0.25 s and 0.30 s |
| Stop of 1,200 routers under load | 2.0 s |
| Start of 1,200 routers, one after another | 24 s without load; 42 s under load, during which the controllers were leaderless for 1.7 s |
| Final scan of two tables and history check | 4 to 6 s; 27 s through a stale router during the repair |
| `hotsplit check` of 180,279 replicas after the sale | 100 s, no problem |

An idle store's cost grows with its peers, which moves add. These runs have 30 stores on CPUs that other work shared
(`-run Deployment/idle -stores 30 -routers 1 -partitions 6000 -phase 15s -moves N`). The planner's limit is 28 peers.

| Moves | Peers | Percent of a core |
|---|---|---|
| 0 | 5 | 1.4 |
| 80 | 11 | 1.4 |
| 600 | 20 | 1.7 |

Stores send their heartbeats at the same instants of the wall clock. Where clocks differ by milliseconds, each peer costs more than this.

## Hardware and method

The remaining sections are from separate machines. These are virtual (AMD EPYC, 4 GiB for each core) and noisy: their speeds differ by up to a factor of two, and a busy one
loses 20 to 27% of its CPU to its host. Round trips take 2 to 4 ms. The network is a tunnel in user space that runs on the
machine's own cores, so a packet costs far more than on a physical network. An fsync takes under 1 ms.

No run met the 10 ms gate for point reads, even at light load. A rate counts as **sustained** here if it passes the other two
[gates](../docs/benchmark.md#the-gates-and-the-held-rate) of availability: at most 0.1% of requests fail in any 10 s window, and none
takes over 2 s. Latencies are given beside it. The load is the default order mix, half writes, from
[sharded generators](../docs/benchmark.md#several-machines) on the routers' machines.

## Faults

Six stores of four cores in three zones, three controllers and two routers, each on its own machine, with mutual TLS. A power
loss discards unsynced writes.

```console
$ hotsplit chaos load --sql r1:4000,r2:4000 --sql-tls skip-verify --controllers c1:7000 --duration 270s --rate 2000
```

| Run | Faults | Splits, merges, moves | Operations | Violations; problems in `hotsplit check` |
|---|---|---|---|---|
| Scheduled, 270 s | 6 power losses (a store, a zone, all stores, all nodes), 2 two-way and 2 one-way cuts, 2 pauses, clock jumps of +90 s and -20 s | 441, 469, 965 | 1,239,519 | 0; 0 |
| Random, 240 s, `--text --rate 1500` | 25 power losses (6 of all stores), 4 one-way cuts, 5 pauses | 330, 372, 760 | 793,726 | 0; 0 |

At the peak of a sale of 4,000 requests/s, a store's power loss delayed requests by up to 0.97 s, and a store's isolation by up
to 1.3 s. None failed. The benchmark does not report the unaffected partitions separately.

## 300 stores and 1,200 routers

One table group has 60,000 real partitions, with little data. Each run has, in this order: the controllers' leader killed, all routers
killed with SIGKILL and restarted, a third of them cut off from the controllers, a ramp to 35%, and a store machine destroyed at the peak. Each
router machine runs 40 routers and one generator. Three controllers have two cores each.

| | 1,200 routers | 240 routers |
|---|---|---|
| Stores | 295 on 59 machines of two cores | 300 on 30 machines of four cores |
| Router machines | 30 of two cores | 6 of four cores |
| Offered requests/s | 9,000 | 12,000 |
| Controller failover | New leader after 1.7 s; no request failed; the longest took 0.4 s | None failed |
| Restart: routers serve again after | 4 to 15 s | 4 to 7 s |
| Restart: failed requests | 685 in the first 2 s and 46 later; normal latency after 20 s | The writes in flight; normal latency after 12 s |
| Ramp, with stale routers | None failed; the longest took 0.3 s | None failed |
| Lost machine | 296 failed in the 12 s until the load ended; the longest took 13 s | None failed; the longest took 2.9 s |
| Final scan and history check | Unchecked: stopped after 55 s | No wrong answer in 4 of 6 shards; the stale routers' scans were stopped |

The restart is bound by the router machines' CPUs. The 13 s delay hit connected and stale routers alike. Its likely cause, [since fixed](failover.md#the-13-s-after-a-lost-machine), is that the hot seller's
stores saturated. Both runs are of the second version.

This version had one run on the 1,200-router cluster, with a 15 s ramp, no stale routers and no router restart. The controllers' leader was killed at second 3, while the routers
were still loading the new table's map.

| Seconds | Phase | Failed | Longest request, with retries |
|---|---|---|---|
| 0 to 18 | Loading 60,000 routes through the failover | 85 of about 171,000 | 20 s |
| 19 to 60 | The seller is spread over 32 and more pieces | 0 | 1.9 s |
| 61 to 74 | A machine with five stores is destroyed | 1 | 1.9 s in the first 5 s; 2.2 s once, 8 s after the loss |

The run with 240 routers precedes several [fixes](route-distribution.md#what-300-real-stores-showed), one of them for the slow scans.

**Higher rates** were measured only with the first release, on 60 store machines and 30 router machines of eight cores, with 600 initial partitions.

| Run | Routers in use | Offered writes/s | Failed | Write p50/p99 ms | Read p50/p99 ms | Longest |
|---|---|---|---|---|---|---|
| 35% sale with stale routers and a lost machine, 110 s | 1,200 | 30,000 | 0.7% | 11/1,884 | 12/3,277 | 13 s |
| Uniform, 20 s | 60 | 250,000 | 0 | 43/158 | 44/504 | 1.0 s |
| 35% sale, 40 s ramp, 59 s | 60 | 100,000 | 0 | 22/115 | 23/125 | 1.5 s |

At 250,000 writes/s the last answer came 0.7 s after the schedule ended, so the benchmark reports 236,000.

## Metadata

The second release on the virtual machines: about 300 stores, 1,200 routers and 60,000 partitions.

| Measure | Target | Result |
|---|---|---|
| From the start of a split to its arrival at a router, during a sale | 99% in 1 s | p50 0.29 s, p99 1.08 s, over 55 splits and 800 routers; includes the split itself |
| Idle store with 600 replicas | 2% of a core | Median 2.1%, from 1.0 to 3.6% by machine; 1.7% in another run |
| Idle router with the whole map, resident | 40 MB | 24 MiB, of which 18 MiB are private. A minute after load, a median of 31 MiB |
| Leading controller | 1 core | 0.22 idle; 0.36 to 0.58 during a failover, a restart or a sale |
| `CREATE TABLE`, two tables | | 33 to 51 s |

An idle router unmaps the executable's unused pages. Under light load it has about 44 MiB resident.

The controller's costs with a model of 300 stores, whose partitions report 240,000 writes/s in all. The three controllers are real
processes, and each of the 1,200 watchers has its own connection. All share 20 cores of one machine; the ranges cover two runs.

```sh
go test ./test/scale -v -stores 300 -routers 1200 -partitions 60000 -phase 3s
```

| 60,000 partitions, modelled stores | Result |
|---|---|
| Leading controller, no load | 0.20-0.21 cores |
| With load on every partition | 0.52-0.54 cores |
| With two 16-way splits a second as well | 0.66-0.71 cores, at most 468 MiB |
| From a split to its arrival at a router | p99 295-311 ms |
| All routers load the map, 200 at a time | 0.74 cores for 8 s (one run) |
| From SIGKILL of the leader until another answers | 1.5-1.7 s |

[The controller](controller.md#the-planner-on-a-model-cluster) has the planner's figures for 1,000 stores and 200,000 partitions.

## Throughput per store

Each store has a machine of one core. Each six stores have one router and one generator on a machine of eight. The same 96 machines ran
as 16 clusters of 6 stores, and then as one cluster. A store leads 12 partitions and has 3,333 sellers at either size.

```console
$ hotsplit bench flash-sale --hot-share 0 --zipf 0 --sellers S --partitions P --connections 2048 --timeout 3s --rate R --shard i/n
```

| Stores | Routers | Offered requests/s for each store | Result over 10 s |
|---|---|---|---|
| 6 | 1 | 5,000 | Two of four clusters answered all, within 2.02 s; the others answered 4,300 |
| 6 | 1 | 6,000 | Four clusters answered 3,700 to 4,100 |
| 96 | 16 | 2,000 | 96 to 98% answered; the longest request took 5 s |
| 6 | 24 | 2,500; 3,000 | Sustained by all four clusters; by three of four |
| 96 | 384 | | Not measured: the preload [did not end](route-distribution.md#a-preload-that-never-ended) within a minute |

So 96 stores reach about 45% of linear (1,930 against 4,300), and that rate was not sustained. The first release sustained 22%, with two
partitions a store and 20,000 sellers.

The machines saturate on packets: each sends about 10,000 TCP segments a second, and the store gets 35 to 45% of the core. A new table
gives a store four peers at any size, but its requests come from every router, so fewer of them share a segment as the cluster grows.
Six stores lose a third of their rate when 24 routers replace one.

## A sale on 24 stores

Each store has a machine of one core, in three zones. Four machines of seven cores each run a router and a generator, and were at
most 80% busy at the sustained rates. Eight such clusters ran side by side; their controllers shared
three machines. Every run has a new cluster, with `--auto-split=false` until the preload has ended.

```console
$ hotsplit bench flash-sale --zipf 0 --sellers 20000 --hot-preload 100000 --before 5s --ramp 30s --hold 15s \
    --connections 2048 --timeout 3s --rate R --shard i/4      # uniform load: add --hot-share 0
```

Failures are a fraction of all requests in the worst 10 s window. The last two columns list the runs in the same order.

| Load | Requests/s | Runs sustained | Failed | Longest request, s |
|---|---|---|---|---|
| Uniform | 74,000 | 1 of 2 | 0, 0.1% | 1.9, 3.4 |
| 35% sale | 50,000 | 1 of 4 | 0, 28 requests, 3 requests, 5% | 1.6, 2.6, 3.0, 5.8 |
| | 56,000 | 3 of 5 | 0, 0, 0, 0, 0.2% | 1.0, 1.3, 1.8, 2.5, 3.3 |
| | 60,000 | 0 of 2 | 0.8%, 1.1% | 4.0, 3.9 |
| 35% sale, `--auto-split=false` | 24,000 | 2 of 2 | 0, 0 | 0.5, 0.6 |
| | 25,000 | 0 of 1 | 3% | 3.7 |

At 56,000 requests/s a sale has 0.76 times the uniform rate, and 2.3 times the rate without splitting. It does not sustain that rate
reliably, nor 50,000: runs differ more than these rates do. The sustained sales had a write p99 of 0.4 to 1.2 s and a read p99 of 0.3 to 0.5 s.
The seller is cut into 8 pieces at a share of 2 to 3%, and most of their moves take 2 to 15 s, during which the load keeps rising.

The first uniform run and the one at 25,000 used slightly earlier builds. They, the other uniform run and some shards of four sales are
unchecked. Since these runs, request balancing no longer transfers a surging piece. With an earlier build,
no load met both latency gates even at 2,000 requests/s. The
[journal](real-machines.md#a-sale-on-24-stores) has every run.

## A large move

One partition of 10.3 GB, mostly random 16 KiB rows of other sellers, moves from its leader to a store behind a 500 Mbit/s link.
It takes 20,000 writes/s (60% orders, 40% updates) and 2,000 reads/s throughout. The four stores have eight cores and
`--memory 2GiB`; the cluster has `--auto-split=false --max-partition-size 32GiB`. Halfway through the copy the target is cut off
for 18 s, which is longer than the timeout of a chunk.

```console
$ hotsplit bench flash-sale --rate 22000 --mix place=1200,update=800,read=192,items=4,list=4 --hot-share 0 --hot-preload 0 \
    --before 0s --ramp 0s --hold 540s --connections 2048 --shard i/2
mysql> ALTER TABLE orders MOVE PARTITIONS p2 TO '4';
```

A second move, of 10.5 GB, ran under single-row inserts (`--workload insert --rate 20000 --hold 450s`) with one controller. Instead of the cut,
all connections between the target and the other stores were reset at 33% and at 51% of the copy.

| Measure | Orders and updates | Inserts |
|---|---|---|
| Snapshots; the copy resumed after each fault | 1 | 1 |
| Copy; catch-up | 238 s (44 MiB/s apart from the cut); 92 s | 296 s (34 MiB/s); 41 s |
| Failed or retried requests | 0 of 12 million | 0 of 9.1 million |
| Write p50/p99; point read p50/p99 | 9.5/52 ms; 6.1/20 ms | 5.5/25 ms |
| Longest request | 1.2 s, twice; otherwise 0.27 s | 0.15 s |
| Longest request in the second of the cutover; afterwards | 36 ms; 86 ms in the next second | 80 ms; 93 ms in the next five |
| Largest Raft log of a store | 1.5 GiB, about 12 times what forces a truncation otherwise | 1.2 GiB |
| Largest resident memory; the target's while it copied | 1.83 GiB; 75 MiB | 1.83 GiB; 74 MiB |
| Problems in `hotsplit check` | 0 in 28 million keys | 0 in 9.9 million keys |

The two 1.2 s delays came when a leader first used the memory of its [key filter](apply.md). A store now touches that memory in the
background; in a 90 s run with that change the longest request at the same point was 0.3 s.

`hotsplit status` shows the bytes copied, and then the entries that the new replica is behind. The replica takes over only after it has
kept up for a quarter of the time that it was behind, at most 5 s. Writes are throttled only while its lag does not shrink.

### 200 GB (extrapolated)

A copy must end before its partition's log exceeds what the leader keeps for members that catch up, or it starts over. A store keeps
a quarter of the disk space that is free or used by the log, at least 8 GiB and otherwise at most about 30 times `--memory`. This load logs 240 bytes
for each write, or 4.6 MiB/s. In two moves the new replica applied 61,000 and 74,000 writes/s.

| Copy rate | Copy time | Log at 20,000 writes/s | Free space needed on each voter | Catch-up |
|---|---|---|---|---|
| 64 MiB/s, the default `--copy-rate` | 50 min | 13 GiB | 54 GiB | 18 to 24 min |
| 44 MiB/s, as measured | 72 min | 19 GiB | 78 GiB | 27 to 35 min |
| 28 MiB/s, the least with the default `--memory` | 114 min | 30 GiB | 122 GiB | 42 to 55 min |

The source of the copy also keeps the table files that compactions replace meanwhile. With the default size limit a partition is split at
1 GiB, and a hot one earlier.
