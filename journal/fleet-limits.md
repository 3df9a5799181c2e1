# What grows with the fleet

## Problem

Snapshots, the feed, zones, statement summaries and the routers' probes were built on a dozen stores. Each involves every store, router or partition.

## Method

`scripts/measure-scale.sh STORES` runs four routers and 200 partitions for each store, in three zones, as processes with little data and 800 requests/s. Each figure is from one run on 32 CPUs.
Unmarked ones are from a machine that also compiled and ran tests, so their CPU times count and their delays are upper bounds. Those marked * are from an idle machine. No check found a wrong answer; the runs that lost a zone of 300 stores timed out before theirs.

| | 51 stores, 212 routers | 300 stores, 1,208 routers |
|---|---|---|
| Idle store: CPU, memory without the executable | 0.82% of a core, 39 MiB | 0.73%, 47 MiB |
| Its file descriptors: mean, most | 69, 92 | 149, 994 |
| Idle router: CPU, memory, descriptors | 0.12%, 7 MiB, 19 | 0.13%, 20 MiB, 33 |
| Idle leading controller | 0.11 cores, 82 MiB, 360 descriptors | 0.38 cores, 525 MiB, 1,861 |
| `CREATE TABLE`, both tables | 1.4 s | 45 s * |
| All routers restart | 0.6 s; 34 ms of CPU time each | 13 s *; 210 ms each |
| `hotsplit statements --total`; `--running` | 35 ms; 34 ms | 185 ms; 77 ms |
| A snapshot: the first, then the median | 30 ms, 10 ms | 180 ms, 34 ms * |
| Requests' p99 without and with a snapshot each second | 13 ms, 146 ms | 8.1 ms, 8.8 ms *; the longest 16 and 30 ms |
| 100 lists/s over 120 pieces and 100 orders/s, through all routers | 4.0 cores; p50 6 ms, p99 22 ms | 11 to 25 cores; p50 280 ms, p99 6 s |
| A zone and the leading controller are killed: longest request | 0.56 s; none failed | Over 20 s; the machine is saturated |
| The zone returns: until all is replicated | 39 s; longest request 2.3 s, and 4 of 39,000 failed | Not reached |
| The feed: collector; all stores, with the load | 0.63 cores; 5.7 cores, against 1.5 without | See below |

Liveness is in the idle figures: it depends on a store's peers, not on the fleet. Fifty stores, which three zones do not divide, had 17 peers each and used 1.1% of a core; 51 had 4.
The controller's idle work is linear in the partitions. At 60,000, a third is the status of each partition for the load history, and a quarter is planning.

## 300 stores with 40 routers

`scripts/measure-scale.sh 300 PHASE -routers 32` avoids most of the connections. One run each on the busy machine, with the changes below:

| Phase | Result |
|---|---|
| 100 lists/s over 120 pieces, and 100 orders/s | 11.5 cores, of which about 2.3 are idle cost; p50 19 ms, p99 0.5 s. So a list costs up to 90 ms of CPU time, against 33 on 51 stores |
| The feed | **Lag of 7.4 s in the median and 13.6 s at most**, against 0.5 and 2.9 s on 51 stores. The collector had 1.2 cores and 421 threads, the stores 8.5 cores |
| A zone and the leading controller are killed | The longest request of the failover took 0.92 s. None failed until the zone returned |
| Demoting the zone's voters | 59,375 in 92 s |
| Snapshots meanwhile | **1.9 s in the median, and one of 14 failed after 10 s**; 5 ms on 51 stores |
| The zone returns | **Requests took up to 35 s, and about 500 failed.** The run timed out before its final check |

The machine's load average was above 200. [The loss and return of a zone](zone-loss.md) has the causes of the last two.

## 1,000 stores

`go test ./test/scale -v -run ControllerAtScale -stores 1000 -routers 1200 -partitions 200000 -phase 10s` runs three real controllers with modelled stores and routers. One run, on the busy machine:

| Phase | Leading controller | |
|---|---|---|
| Creating 12 table groups | 2.1 cores, 1.0 GiB | 58 s |
| Idle | 0.96 cores, 0.9 GiB | |
| 800,000 writes/s reported, and two splits a second | 2.0 cores, 1.3 GiB | A split reaches the routers in 68 ms, and 0.40 s at p99 |
| Failover | 1.7 cores | A new leader answers after 3.6 s; 20 s later it lists all stores and routers |

Placing a new table group takes time in proportion to partitions times stores, and holds the controller's update lock: 2.6 s for 60,000 partitions on 300 stores, and 11.8 s on 1,000.
On the busy machine the third such group got no answer within the client's 30 s. The default is at most 1,024 partitions, so that was not changed.

## The limits of one machine

- **Connections.** A router's first list of 120 pieces opens 120 connections, and 1,200 routers under load approach 360,000. At 800 requests/s most requests are then the first on their connection.
  Routers that wait for a CPU report late probes, and 200 to 400 handovers followed even on the idle machine. So those delays measure the machine.
- **The disk.** Creating 180,000 replicas took 2.4 s of CPU time a store, against 0.44 s on 51 stores. A profile shows flushes, compactions and file creation. We suspect the one file system that all stores sync; separate machines took 19 s.
  On the busy machine one creation failed with error 1180, after the controllers had been starved for 30 s.
- **Space.** Each store reserves 61 MiB with `--memory 256MiB`, so 1,000 of them were not run as processes.

## Probes grew with routers times stores

Each router sent each suspect at least one probe a period, so 1,200 sent twelve times the intended 100. One stall of all stores makes all of them suspects: 900,000 probes a second for 5 s,
nearly twice the target's requests, and 3,000 reports a second. That is computed; on 51 stores, one stall of 260 ms made each router open 20 connections.

| Option | Verdict |
|---|---|
| A fixed hundred routers probe | One of them with a bad network would be 1% of the probes, above the threshold of 0.4% |
| Each report is answered with probes at random (chosen) | The same shares in expectation, and at most 250 probes a second for a store |

That did not prevent the saturation of one machine by a zone's loss: both builds used 4,000 CPU-seconds in 180 s.

## The barrier's timeout ignored the fleet

A pause ends with the slowest of all round trips, which is far above their p99. After 30 ms it was abandoned, and repeated after the stores' rate limit with twice the timeout. The timeout is now at
least three times the probe's slowest round trip, and still at most 240 ms. `go test ./internal/kv/barrier -run LargeFleet -v -stores N` models log-normal round trips, and 40 barriers:

| Round trip: median, p99 | Stores | Pauses, before and after | Writes paused for each barrier, ms | Median snapshot, ms |
|---|---|---|---|---|
| 0.3 ms, 5 ms | 50 | 40, 40 | 6, 6 | 15, 15 |
| | 300 | 40, 40 | 11, 11 | 33, 33 |
| | 1,000 | 41, 41 | 16, 16 | 48, 48 |
| 6 ms, 38 ms, as on [300 stores](real-machines.md#300-stores-at-250000-writess) | 50 | 79, 41 | 66, 40 | 896, 114 |
| | 300 | 99, 40 | 113, 64 | 1,164, 187 |
| | 1,000 | 120, 41 | 167, 82 | 2,625, 239 |

On that network a barrier a second still pauses writes for 6% of the time, and so sets their p99. The model has no CPU time; each probe and pause lists all stores, which is quadratic in bytes.

## Questions for separate machines

[Later runs](fleet-runs.md) took the first, second and fourth, and [further ones](where-the-time-goes.md#separate-machines) the last two.

`scripts/fleet.py` runs one machine's part, and `scripts/rehearse-fleet.sh` shows the order of its commands. A rehearsal on 9 stores and 12 routers at 3,000 requests/s had a ramp, the feed, scans, reports, a backup, a
router machine without controllers, and a zone that fell silent with one controller. No request or report failed, the longest took 1.02 s, and the feed's lag stayed under 0.3 s.

| Question | Smallest cluster |
|---|---|
| Do the new files and log writes survive a loss of power? | 3 stores, and a machine for the router and the collector |
| Does a zone's loss at the peak stay under 2 s, with real data? Does its return, which missed that above? | 12 stores in 3 zones, with 600 replicas each |
| Does a saturated network cut a spread seller in time, and mark no store slow? | 48 stores on machines of their own, with limited links |
| Read p99 against the bare round trip; the base for a request's CPU time; the pause of a barrier in the write p99 | 51 stores and 204 routers |
| A request's CPU time when no message shares a packet; lists over 120 pieces from 1,200 routers | 120 stores or more, with the full 1,200 routers' connections on each |
| Demoting and promoting 60,000 voters under load; false suspicions and the barrier among 300 real tails; the feed at 250,000 writes/s | 300 stores |

Keep the router machines out of the zone that is lost: each holds a shard of the history. Cut that zone off instead of destroying it, or its samples are lost. A directory archive serves consumers only on
the collector's machine, and the scripts start no consumer. The lag is that of the controller's record.
