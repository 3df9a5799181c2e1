# The loss and return of a zone under load

## Problem

With [300 stores on one machine](fleet-limits.md#300-stores-with-40-routers), a zone's return stalled requests for 35 s, and snapshots took 1.9 s while it was down. A zone's loss at the held rate had never been measured.

## The return: polling that outran its work

The stall needs no large cluster, only stores that are short of CPU time. `TestDeployment/zone` with 12 stores failed 126 requests while other work took its CPUs, and none (longest 0.18 s) when it had them.
A return then cost 0.7 s of CPU time for each store, so the first guess was plain overload: 300 such costs at once on one machine.

That guess was wrong. With 120 stores on 13 CPUs, the cost rose to 1.7 s a store, and for 10 s all stores used their whole share while almost no replica was promoted. The profiles showed no entries, only polling.
Each recovering replica probes both voters five times a second, each probe makes a leader send heartbeats, and each leader with a lagging follower sends ten more a second. For 600 replicas that is a tenth of a core
on every store. A store with a core of its own ends it in a second. With less, the probes queue ahead of the entries that would end them, round trips exceed 1 s, and peers declare each other dead.

| Option | Verdict |
|---|---|
| Pace the promotions and transfers | Not built: the stall came before them, and they ran at 3,000 a second without one |
| Recover a store's replicas a few at a time | Not built: a partition that needs this store for its quorum would wait its turn |
| Back off with each repetition | Not built: it would slow the repair of a lost message on a healthy network |
| Repeat after eight round trips, at most 1 s (chosen) | Below 25 ms nothing changes. A replica that has a live leader also probes only once a second |

| 120 stores, 24,000 partitions; one run each | Until all is replicated | The stores' CPU time | Longest request | Failed |
|---|---|---|---|---|
| 13 CPUs, before | 30 s | 207 s | 0.87 s | 0 |
| 13 CPUs, after | 17 s | 89 s | 0.29 s | 0 |
| 6 CPUs, before | Not within 110 s | | 52 s | 815 |
| 6 CPUs, after | 42 s | 156 s | 7.4 s | 14 |
| 6 CPUs, after, with the routers at normal priority | 23 s | | 0.42 s | 0 |

The last 14 fall in the 5 s in which 40 processes start on those 6 CPUs. The test ran the routers at the lowest priority, so they got no CPU time; it now does so only above 100 routers.

Each promotion also queued a route for the routers, which ignore roles. At 675 routes a second for 1,200 routers, 60,000 would have delayed the new leaders' routes by 90 s. That is computed; such routes are no longer sent.

## Snapshots

With 120 stores the median was 5 to 20 ms, so we first blamed the rate limit on pauses on an overloaded machine. But one snapshot failed on the idle machine too, and in both runs some store was marked slow.
A barrier leaves such a store out, although with a zone down every quorum needs it. Each barrier made two attempts whose proofs had to fail: 1.3 s on six simulated stores. A leader now reports a slow
voter as active if one of its groups has no quorum without it.

A zone that falls silent, instead of closing its connections, had delays of its own, found by reading:

| Delay | Change |
|---|---|
| A client waited over 3 s for a silent coordinator, then tried the next id, which is often in the same zone, and returned to the first every 30 s | It probes eight stores at once, in a hashed order, and probes its coordinator during a call |
| A coordinator waited 1 s for a silent store that no peer reports, and for the whole zone in every other repeated attempt | It waits 240 ms after the last reply, since a slower store could not complete a pause |

In simulation, 20 seeds took every barrier within 2 s during the failover, and within 0.5 s for the next 35 s.

## The loss at the peak

`scripts/measure.sh zone RATE --no-full-scan --timeout 3s` stops four of twelve stores with SIGSTOP at the peak of a step, and later kills and starts them. One run each at 60,000 requests/s, beside other work; none failed a request.

| Build | Longest request | Read p99 until the demotion, 10 s later |
|---|---|---|
| Before, with SIGKILL at once | 1.02 s | 6 to 20 ms |
| Before | 1.80 s | 10 to 49 ms |
| A deposed leader rejects its reads | 1.26 s | 35 to 42 ms |
| And no read asks only a voter that is not live | 1.10 s | 7 to 10 ms |

- The planner evens out the leaders of the hot pieces right after the elections. One follower then refused the old leader's reads, and they waited 1.2 s for the silent one.
- A leader avoided a follower whose answer was 2 ms late. When both were, it preferred the one with more queued reads, which is the silent one, and asked the other only at the next tick.

## On an idle machine

One run each on 32 CPUs, with all changes but that for slow stores in barriers. No answer was wrong.

| Run | The loss | The return |
|---|---|---|
| 60,000 requests/s | Longest request 1.15 s; none failed | 0.70 s; read p99 over 100 ms for 3 s; none failed |
| 30,000 requests/s | 1.11 s; from 2 s later, read p99 under 8 ms and write p99 under 18 ms in every second | 0.11 s; read p99 25 ms in the first second, then under 10 ms |
| 300 stores, 40 routers, 800 requests/s | 0.81 s; none failed. Snapshots took 35 ms in the median, and one of 15 ended after 10 s | Replicated after 56 s. **45 requests failed, and the longest took 6.1 s**, all in the 5 s in which 100 processes started |

### Those failures were the test's

Two later runs on 300 stores failed 278 and 304 requests at the return. The surviving stores had round trips over 1 s, and declared each other dead. 36 stores on 4 CPUs failed none in two runs.

We blamed the ticks of the polling groups, a quarter of the survivors' CPU time. The second run skipped those ticks entirely and was no better, so that change was dropped.
The scheduler's counters then showed that a survivor ran for 0.07 of a core and waited for 2, while processes without a positive nice value had 20 of the 32 CPUs.

The test gave running stores the nice value 5, but restarted them with `nice -n 5`, which is relative. These measurements ran at a raised priority, so the returning stores had 28 times the survivors' weight.
With equal values and the same product, **no request failed, and the longest after the return took 0.65 s** (one run; the zone was down for 25 s).

## Open

- The planner still names silent stores as leaders until they are down, 3 s after the loss. Those transfers never start, but they delay the useful ones by 1.5 s.
