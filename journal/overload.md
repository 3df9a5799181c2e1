# Overload

## Problem

A store refused more than 1,024 requests in progress for one partition, and the router retried for 1.9 s before it answered 1213. With
`--no-retry` and one-CPU stores (the method is under [Results](#results)), that did far worse than "late refusals":

- The waiting requests held all of the application's connections, so half of the other sellers' requests failed too.
- A request that took over 200 ms marked its store as silent and asked both followers, from a backoff of 0.5 ms: about 15 more requests in
  the next 100 ms, and 40 a second after that. A slow cluster thus multiplied its own load.
- 1,024 scans of 4 ms are 1,024 runnable goroutines. Raft's goroutines waited behind them, peers counted the store as dead, and thousands of
  writes ended in 1180.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A retry budget or adaptive throttling in each router | One of 1,200 routers sends a partition a few requests a second, too few to judge it. Refusing in the router also hides the offered load from the planner. |
| The store marks refusals as final once it has refused for a while; routers keep the backlog | 1,100 clients that each wait for their answer would be refused, though they wait only milliseconds. Backoff is unfair, so a request's own age is no measure of the backlog either. |
| An adaptive concurrency limit that aims at a latency | Where the round trip alone exceeds the aim, the limit falls to its floor and stays there. |
| A FIFO queue at the store with a timeout | A finite pool of connections caps the wait below any timeout that lets a burst pass. The backlog moves into the application, and nothing is ever refused. |
| A FIFO queue at the store that sheds once it has been standing, as in CoDel | Chosen. Routers stay stateless, each request is sent once, and the planner sees the true offered load. |

Two rules were added to CoDel's. A queue that is shrinking does not shed, because 300 ms at four times the capacity take three seconds to drain at
70% load. And a store with few waiters never sheds, because sixteen bulk loaders would otherwise get 1213 for being slow.

## Results

Three stores of one CPU each and two routers, on one machine:

```sh
hotsplit cluster start --dir data --routers 2 --cpus-per-store 1 --auto-split=false
hotsplit bench flash-sale --dir data --no-retry --warmup 0s --before 0s --ramp 0s --hold 7s --hot-share 0.95 --partitions 96 \
    --preload 10000 --hot-preload 5000 --timeout 3s --connections 12000 --rate 80000 --mix update=1 --note-bytes 1000
# The lists: --hold 6s --connections 6000 --rate 2400 --mix list=1,update=3 --list-limit 500
```

Before is cb24ed3. Runs alternated, and the figures exclude the first 2 s, except for the count of 1180. In the runs before, most refusals are the
generator's own, after 3 s without a connection.

| Load | Build, runs | Served/s | Refusal p50 ms | Hot writes p99 ms | Other sellers failed | 1180 |
|---|---|---|---|---|---|---|
| 80,000 updates/s | Before, 3 | 33,900-40,700 | 3,015 | 4,325-4,653 | 49-57% | 413-1,488 |
| | After, 3 | 39,600-45,100 | 4-9 | 56-92 | 0.6% | 0 |
| 600 lists/s and 1,800 updates/s | Before, 3 | 530-900 | 1,917 | 1,933 | 4-8% | 4,358-6,748 |
| | After, 3 | 1,960-2,080 | 26-50 | 137-152 | 0-0.2% | 0 |
| 50,000 updates/s of 8 KB rows, four times the capacity | Before, 1 | 13,200 | 3,015 | 4,915 | 69% | 10,364 |
| | After, 1 | 9,600 | 15 | 319 | 1.2% | 0 |
| 80,000 such updates/s over all 96 partitions, seven times the capacity | Before, 1 | 8,300 | 3,015 | 4,981 for all | 90% | 15,380 |
| | After, 1 | 10,800 | 46 | 1,933 for all | 86% | 3 |

The changes were not measured apart. The updates exercise the queue, and the lists the limit on scans. With 3,000 lists/s and 3,000 updates/s, 243 requests/s
were served before and 3,055 after, over the whole run.

At four times the capacity the store served a quarter less than before (a sixth less over the whole run). Reading and refusing 40,000 requests a second took
15% of its CPU in a profile, although a refusal is a shared message without routes. Throttling in busy routers could recover that, and was not built.

## Wrong guesses

- **Three stores on one CPU would give a capacity that the generator can exceed four times.** The wait then moves to the operating system's run queue
  and the sockets, where admission cannot see it. Wide rows and long lists lower the capacity without that.
- **Refusals took 500 ms in the first runs.** The generator was saturated at about 100,000 requests/s, and never worked off the backlog of the
  first second. For the same reason point reads could not be overloaded on this machine; they use the same code as writes.

## Windows in the routers

Shedding at the store left two gaps. Routers passed every retry on: 720,000 refusals in one step on 48 stores. And point reads never wait in the store's queue,
because they end as fast as they are read from the sockets; their backlog was in the sockets, and reached 2.7 s.

| Option | Outcome |
|---|---|
| A window that shrinks on refusals, as in TCP | Needs refusals, which a store that is saturated by packets does not send |
| A window that shrinks on timeouts | Falls to one request where the round trip alone is long |
| At most 32 unanswered requests, plus the answers of the last 250 ms | Chosen. It needs no message, and bounds the queue wherever it is. A period of 100 ms would have throttled stores that are 80 ms apart |

After a store's sustained refusal the window also shrinks by one, grows by one for 16 answers, and refuses the excess itself.

Wrong guesses:

- **A stale router's windows are harmless.** No response reports a split whose pieces one store leads, so other sellers shared the hot seller's window and got 1213.
  A full window now asks the leader once for the key's route.
- **A standing queue can be detected when answers arrive.** On saturated disks they arrive in rare batches, and shedding began late. Arrivals check too.
- **Slow growth is enough.** A store refuses everything while it drops its backlog. The window fell to zero and regrew by a sixteenth in each 100 ms round trip:
  the hot seller got almost no writes for nine seconds. It now doubles once the store has not refused for 100 ms.

## The other sellers' latency

With 1,024 requests of one partition in progress, every other request waits for a CPU behind their batches. Three one-CPU stores on one machine, routers on four others
(round trip 3 ms, p99 about 14 ms), 80,000 requests/s with 95% on one seller. Seconds 8, 10 and 12 of two runs each, from one of the four generators:

| Limit for one partition | Served, 1,000 requests/s | Others' read p99 ms | Others' write p99 ms | Leader's CPU |
|---|---|---|---|---|
| f897b38 | 33 to 60 | 24 to 195 | 46 to 356 | |
| 1,024, with windows | 51 to 63 | 23 to 174 | 46 to 197 | 98% |
| 256 | 28 to 51 | 15 to 33 | 30 to 55 | 97% |
| 128 | 30 to 50 | 10 to 20 | 23 to 55 | 93% |
| Adaptive, which settled at its floor of 64 | 28 to 34 | 11 to 21 | 20 to 34 | 92% |

So the two aims conflict: a CPU that is never idle cannot also be prompt. After 1 s of congestion the limit now shrinks while goroutines wait over 2 ms for a CPU, to no less than 128.
It does not shrink if other processes, or a disk, are the cause. On one quiet machine the floor of 64 gave the others a read p99 of 8.6 and 9.1 ms at 41,000 and 46,000 requests/s (22 ms at 23,000 in
a run that the host disturbed), against 49 to 377 ms at 65,000 to 68,000 without the control.

Runs with routers, generator and stores on one 8-CPU machine were useless: the generator starved first.

## Against f897b38

`scripts/measure-overload.sh` on one 32-CPU machine, three alternating runs, without the first 3 s of the step. 1e2d097 precedes the [key ceilings](key-ceilings.md).

| Offered, 1,000/s | f897b38 served | Others' read p99 by second, ms | 1e2d097 served | Others' read p99 by second, ms |
|---|---|---|---|---|
| 40 | 40, 40, 40 | 5 to 65 | 29, 29, 35 | 7 to 70 |
| 55 | 55, 53, 55 | 7 to 55 | 37, 32, 38 | 7 to 266 |
| 80 | 42, 54, 63 | 17 to 2,130 | 32, 40, 42 | 8 to 61 |
| 130 | 34, 31, 48 | 15 to 2,261 | 30, 24, 32 | 10 to 33 after three more seconds |

The ceilings did not visibly raise these rates; [the later runs](#one-overloaded-partition-at-55885d9) were on a more disturbed host. This is an open regression. The leader saturates sooner, since each
order also takes a lock, and saturation control then lowers its capacity, which keeps it congested. Whether it would serve 40,000 without that control was not measured.

## Bulk inserts under row locks

A preload by 24 generators never ended. Their 768 connections each inserted 128 orders and about 320 items in one transaction, all in one partition. Lock requests
passed no gate, so every transaction started, took 4 s or more, timed out in its last step and started again. Leaders also gave up their partitions as unreachable.

260,000 orders on three four-core machines with 48 routers, one run each:

| Build | Connections | Duration |
|---|---|---|
| f897b38, without locks | 768 | 8.8 s |
| Row locks (on 48 stores, 450,000 orders, of which 250,000 in that partition) | 768 | 59 s |
| A renewal names one key for each owner and partition, and its timeout restores nothing | 768 | Stopped after 25 s |
| Also, a first lock request waits for the lock requests in progress | 768 | Stopped after 22 s; three of four seeks were for transactions that aborted |
| | 36 | 11.9 s |
| It also waits for the large commits in progress | 768 | 14.0 s |

First statements still time out with 1213, but before they cost anything. A locked insert takes about 4 µs in the lock table and two memtable seeks instead of one;
`hotsplit_check_inserts = OFF` avoids both.

## A throttle instead of smaller limits

With 96 partitions, 1% of the other sellers shared the hot one, so their p99 was partly its own. The script now uses 600. A profile of the saturated leader showed a goroutine for each read
that met the replica's lock (about 10%), and that two of five locks were released without a commit. Reads of refused orders, which need a seek to be proven absent, took 12 to 18%.

One run each, in thousands a second, with the others' read p99 by second. The machines differed, and their hosts withheld up to 2% of the CPU time, or 5% in the last row.

| Control | Offered | Writes; reads served | Others' read p99, ms |
|---|---|---|---|
| None | 25; 40 | 12.5; 12.5 and 19.9; 20 | 5 to 12; 6 to 71 |
| None | 60; 90 | 13.8; 28.4 and 8.6; 45 | 37 to 221; over 1,000 |
| None, with entries of 32 writes and a yield between them | 40; 60 | 19.9; 20 and 12.5; 30 | 6 to 42; 10 to 104 |
| Limits of 128 (0ed710c) | 40; 60; 80 | 10.2; 20 and 10.9; 30 and 8.4; 29.1 | 10 to 42; 7 to 88; 13 to 55 |
| A token bucket for each partition, aiming at a scheduling delay of 3 or 4 ms | 50; 60; 90 | 11.9; 14 and 17.2; 19.9 and 13.5; 21.7 | 7 to 32; 8 to 44; 21 to 266 |
| The same rate enforced as requests in progress (d7b6115) | 40; 60; 80 | 7.9; 8.9 and 15.8; 13.9 and 10.2; 10.7 | 8 to 188; 22 to 124; 16 to 44 |

The throttles kept the mix, but served less and met the gate no better. Shrinking the read limit further than the write limit bought no writes, because those are bound by
their limit and the log's latency. So the limits stay, with twice the floor for writes, and a transaction is refused at its first lock. The yields were removed.

No variant kept a one-CPU leader both at its peak and under 10 ms. With four CPUs a store, the host was too contended to judge.

## A limit for each store

The windows are for one partition. When all are overloaded, none has enough requests to look full. Three one-CPU stores and four routers served 58,000 of 60,000 requests/s
on 8,000 connections. At 150,000 they served 51,500 on average and 35,000 in the worst second, and the median refusal took 2.5 s, most of it in the wait for a connection.

| Option | Problem, found by reasoning |
|---|---|
| One limit for a router | One paused store would make it refuse the requests of all others |
| The store draws a priority threshold, as in DAGOR | The store cannot see the queue in its sockets, and every request needs a field |
| A limit by latency alone | It falls to its floor behind a slow disk or a long round trip |
| One request plus the answers of 40 ms for each store, once that store confirms saturated CPUs | Chosen. The transport already counts the calls, so the usual path only reads the clock |

With 1,200 routers the floor of one request each is itself a queue of about the right length. That case exists only as a model, in `limiter_test.go`. There the first version
needed over 4 s to recover, because it asked the store after 250 ms, and the question waits in a queue that grows by two seconds each second.

One run each. Uniform load of 165,000/s: 56,900 served, and the median refusal took 1.9 ms, with a p99 of 217 ms that includes the backlog of the first second.
Two runs of the sale at that rate, in which the host withheld 200 and 500 s of CPU time, served 39,700 and 18,800, and the generator never cleared its backlog.

On a faster machine the sale at 165,000/s was shed only after 2.5 s, probably because one sample below the limit restarted the half second. The count now decays instead. Then, one run each:

| Offered/s | Served | Refusal p50; p99, ms |
|---|---|---|
| 70,000 | 51,900 | 1.0; 4.4 |
| 85,000 | 53,500 | 1.0; 4.2 |
| 210,000 | 55,200 | 1,200; 3,000 |

In the last, the routers used 12 of their 13 CPUs, so requests waited in the generator. The stores' capacity was not measured on that machine.

## Three times the capacity

The aim is 1213 within 100 ms, with 90% of the capacity still served. **It is missed.** At e444f875, two rates alternated on an otherwise idle 32-CPU virtual machine, each from idle at once:

```sh
SERVER_CPUS=12-31 GENERATOR_CPUS=0-11 scripts/run-sale.sh --stores 3 --routers 8 --cpus-per-store 1 -- --rate RATE --warmup 6s --before 0s --ramp 0s --hold 6s \
  --hot-share 0 --hot-preload 0 --no-retry --connections 8000 --timeout 3s --no-full-scan --preload 50000 --seed $RANDOM
```

| Offered/s | CPU time that the host withheld in the round, s | Served/s; of them writes | Refusal p50; p99, ms |
|---|---|---|---|
| 60,000 | 215, 79, 1.5 | 41,500; 15,400. 51,300; 23,000. 57,300; 27,400 | 5.1; 106. 4.4; 31. 0.9; 4.2 |
| 165,000 | 452, 23, 2.9 | No result within 50 s. 82,000; 9,900. 97,100; 15,400 | No result. 1,720; 2,490. 2.3; 487 |

Two things stand in the way.

- **The onset.** Shedding starts after 0.5 to 1 s, so that a burst is delayed instead of refused. By then the clients hold a backlog of 2.5 s, which drains only as fast as the routers can refuse beyond the
  offered rate. In the quiet run the longest request fell to 220 ms in 9 s. A refusal still costs the router its socket calls, which are half of a served request's cost there.
- **The mix.** Cheap reads get through more often than writes, so more requests are served than at the capacity, but only 56% of its writes. Why was not traced.

## A pause is no overload

In about one simulated run in ten, 1,500 clients that each wait for their answer got 1213. The partition paused for 600 ms behind a flush, and the window's queue was longer after
the pause than before. A queue of up to 2,048 requests now starts its count again after a pause. Changing the store's gate was tried first, and did not help.

## The rules and their constants

### The limit for a store

Once a store's answers have taken over 40 ms for half a second, and it reports saturated CPUs, a router keeps only that much work unanswered there. Further statements and
transactions get 1213 at once, those of the busiest partition first. Transactions with locks finish. Fewer than 512 waiting requests, lock waits and a slow disk start no limit.

### Windows in the routers

A router has three windows for each partition: for writes, reads and scans. Each allows 32 unanswered requests, plus one for each answer of the
last 250 ms. That bounds the backlog at the store, its sockets included. Further requests wait in the router, unsent.

| The partition | A request over the window |
|---|---|
| Answers, or is silent during a move or an election | Waits, oldest first. It gets 1213 if it is still unsent at its 1.9 s timeout. |
| Has refused a request as sustained overload, or answers while over 128 requests wait and their queue meets the shedding condition below | Gets 1213 at once. The state ends after 250 ms without a refusal. |

A shedding window shrinks by one for each refusal by the store and grows by one for 16 answers, so the store spends little on refusals. It
doubles in each round trip once the store has refused nothing for 100 ms.

Requests bypass the windows, and are retried after a refusal, where a failure would keep locks or discard finished work: the release of locks, a transaction's
lock requests after its first, the shared rounds of lists, scans older than 200 ms, commits from 512 KiB, and schema changes.
A transaction is refused at its first lock, by the router or the store. Its commit then passes a shedding window, and waits in a shedding queue.
A write with an unanswered earlier attempt is retried too, and ends in its result or in 1180.

#### Wide commits

A commit over more than 8 partitions sends each only one request, so no window holds it. If two in a row time out while their answered prepares are slow, the router
spaces out the starts of such commits, by up to 23 s, and adapts that interval until their prepares take under a quarter of the timeout. One that gets no turn
within 0.5 s gets 1213. The longest interval halves for each 15 s without such a timeout.

A wide commit of over 64 rows can take 10 s to time out. So after the first such timeout the router also runs only one of those at a time, and one more for each
whose prepares are fast. However slow they are, that limit is at least one plus one for each 1.9 s since the last such timeout. It ends once none has waited for 1.9 s.
After a sudden overload by such commits, 20 to 30 s can pass before the first succeeds.

### Admission at the stores

A leader admits writes, reads and scans separately. A request over a limit waits in its partition's FIFO queue, and the queues take turns.

| Limit, with C CPUs | Writes; the same for reads | Scans |
|---|---|---|
| In progress for one partition | 1,024, and 8 MiB | 2 + 2C |
| In progress on the store | 1,024 (1 + C), at most 8,192, and 16 to 64 MiB by `--memory`; 8 for each partition regardless of the count | 4 + 4C |
| Waiting on the store; half of it for one partition | 16,384, and half as many bytes | 16,384 |
| Waiting without being shed | 128 | 32 + 32C |

The scan limits stop growing with C at one running scan for each 8 MiB of `--memory`. After a reply of 64 KiB or more, a partition's reads
also wait for their connection's earlier replies, and share 2% of `--memory`. An unexpectedly large reply that would join a backlog is discarded,
and its read waits too. Under bursts of 1,000 lists or 2,000 point reads of 1 MB rows, three stores with 256MiB on 8 shared CPUs peaked at 233 MiB, at commit 55885d9 or earlier.

While 1 MiB of replies is queued for a router, its reads of partitions with recent replies over 64 KiB wait up to 1 s before they run.
A transaction's first request for several row locks waits while such requests and large commits have 4,096 keys in progress for the partition, or twice
that on the store. Requests of a transaction that already holds a lock count, but wait only if they [start a bulk write](bugs/bulk_write_after_lock_bypasses_admission.md).
The steps that release a transaction's locks are exempt. Raft messages pass the requests that wait in the routers' sockets.

| State of a partition's queue | A request over the limit |
|---|---|
| Normal | Waits up to 1 s. After that, or if the queue is full, the router retries until its 1.9 s timeout. |
| Shedding: the wait has been above 50 ms for 1 s, and the queue has not shrunk by a tenth in the last 0.5 s | Gets 1213 at once. The state ends after 250 ms without a refusal. |

A store is *congested* while a queue of writes or reads sheds, or while those in progress and waiting exceed those that ended in the last 50 ms by over 128.

#### Saturation control

An overloaded partition's batches grow with its admitted requests, and all other requests wait for a CPU behind them. So after 1.5 s of congestion, the
limits for one partition shrink from 1,024 to as little as 256 writes and 128 reads while goroutines wait over 2 ms for a CPU. It does not shrink while the store uses
under half of its CPUs, because then a disk or another process is the cause. It is restored after 250 ms without congestion.

#### Holds during a move

A congested leader stops admitting the requests of a partition that an [urgent move](../docs/placement.md#moves) is copying. The copy then has the CPUs and the network, and
leaves nothing to catch up. The held requests are served or redirected at the cutover, or after 0.8 s. Only a partition of up to 64 MiB is held,
and at most once in 8 s. Larger sellers are [spread before they are hot](../docs/placement.md#large-values).

## One overloaded partition at 55885d9

`scripts/measure-overload.sh RATE --warmup 1s --hold 9s` sends 95% of the order mix to one of 600 partitions on three one-CPU stores, with automatic splitting off.
Each figure is one run at commit 55885d9 or earlier, alternating with f897b38 on a 32-CPU virtual machine whose host withheld some CPU time, without the first 2 s of the step.

| Offered requests/s | Served; of them writes | Other sellers' read p99 in the median second, ms | f897b38: served; that p99 |
|---|---|---|---|
| 40,000 | 39,700; 19,700 | 26 | 39,900; 17 |
| 60,000 | 42,200; 17,100 | 19 | 59,500; 24 |
| 80,000 | 36,400; 13,500 | 21 | 67,100; 39 |

So throughput stays within 15% of its peak, which is well below that of f897b38, and the other sellers miss the read gate.
[The comparison above](#against-f897b38) has the causes. [Scale](../docs/scale.md) has steps with splitting on.
