# Power loss, a zone and 51 stores on separate machines

These runs take the [questions](fleet-limits.md#questions-for-separate-machines) in order, with `scripts/fleet.py` and an S3 server (SeaweedFS) on a machine of its own. Each figure is from one run, and none is extrapolated.
The machines are virtual, and their network is a tunnel on their own cores. Their speeds differ by up to a factor of two.

## Power loss

A power loss kills all processes of a machine and drops its unsynced writes. Each reboot also removed the restart marker. Two clusters at ea94243b took 4,000 requests/s with history, the feed, dumps, seller reports and repeated backups.

| Cluster | Losses under load | Afterwards |
|---|---|---|
| Three machines with a store and a controller each; an S3 archive | Each machine once, then all three at once, three times | One after a restore and during another; one under load, with the clocks set back by 60 s |
| One machine with three stores, the controller, the collector and a directory archive | Five | One just after a restore; one under load, with the clock set back by 60 s |

| Check | Result |
|---|---|
| The benchmark's history, final scan, dumps and reports | No wrong answer in 1.2 million operations |
| History: a checksum `AS OF` a time during the load, read again after the losses | 51 of 51 equal. After the clocks' step, error 1210, as documented |
| Change records and the archive: tables restored at five times, and at the end | Each equals `AS OF` that time, or the live table. The feed kept its UUID |
| Ingested files: restored tables after a loss | Equal checksums. The interrupted restore finished by itself |
| The clock's ceiling | After the step, the table restored from the archive equals the live one |
| `hotsplit check` | No problem |

Any fsync saves all creations and renames on that disk, and direct writes are never dropped. So only the simulation tests a missing sync of a directory.
`hotsplit backup` on a machine that cannot see a directory archive retried "no such file" for the 30 s that we gave it, without naming that cause.

## A zone of 12 stores

At a06eeb0c: 12 four-core stores with 600 replicas and 1.3 GiB each (24 million orders), 48 routers of which 16 are cut from the controllers, and 50,000 requests/s, 80% of them reads.
The feed, full scans and a seller report each second ran throughout. The ramp took 30 s. A zone and the leading controller fell silent at second 55, lost power, and started again at second 100.

| Measure | Result |
|---|---|
| Wrong answers; failed requests; failed reports | 0; 0; 0, in 8.5 million operations. `hotsplit check` found nothing |
| Longest request | 1.82 s for the hot seller and 1.34 s for the others, at the loss |
| The return | Fully replicated within 20 s; no request of the first shard took over 0.43 s |
| Read p99 of single seconds, first shard | 10 to 44 ms before the loss, mostly 20 to 60 ms after it. The bare round trip took 3.5 ms, with a p99 of 14 ms. **So twice that is missed** in many seconds |
| Feed lag; a backup of 5.6 GiB at the peak | At most 0.6 s; 15 s |
| CPU time for a request | 325 µs in the stores and 186 µs in the routers |

So the return's 2.3 s and 35 s on [one machine](fleet-limits.md) did not recur with a disk for each store. The stores held a hundredth of the target's data.

## 51 stores

51 four-core stores, 10,200 partitions and 200 routers on 25 eight-core machines take 212,500 requests/s, 80% of them reads. That is the target's load for each store.
72 routers are cut from the controllers. The feed, full scans, a seller report each second and a backup run beside the load, and a zone falls silent with the leading controller at the peak.

**All three sales missed the limits, so no larger cluster was started.** No answer was wrong. In the ramp, one shard of 25 was stopped before its final check, so its reports were not tallied.

The hosts withheld 70 to 87 of the 424 monitored CPUs. The bare round trip took 10 ms, with a p99 of 100 ms. Some router machines lost half of their cores, and at a round trip of 25 to 60 ms
their generators ran out of connections. Nearly all failures are theirs. So the table also has the machines whose median round trip was under 15 ms; that selection was made afterwards.

| | Ramp of 60 s | Uniform; no reports, backup, cut or loss | Step of 1 s | The step again |
|---|---|---|---|---|
| Commit | 6f03ec34 | 6f03ec34 | 6f03ec34 | 169606ed, on other machines |
| Orders | 20 million | 0.5 million | 1.7 million | 0.5 million |
| **All machines:** failed in the worst 10 s | Not merged; 860,000 in all | 3.7% | 8.1% | 4.5% |
| Longest request, s | 6.1 | 3.7 | 6.1 | 6.1 |
| Seller reports: failed, finished; median | | | 9, 31; 4.2 s | 1, 46; 2.2 s |
| Longest lag of the feed, s | 10.5 | 1.1 | 3.9 | 4.2 |
| CPU time for a request: stores, routers, µs | About 270, 190 | 253, 223 | 235, 232 | 237, 220 |
| **Selected machines** | 19 | 18 | 18 | 14 |
| Failed in the worst 10 s | 0.09% | 0 | 0.15% | 0.03% |
| Longest request before the loss, and from it on, s | 3.6, 4.1 | 0.7 | 3.0, 5.2 | 2.2, 4.1 |
| Read p99 of the median second, and the bare round trip's, before the loss, ms | 64, 55 | 57, 51 | 75, 45 | 59, 40 |
| Write p99 of the median second, before the loss, ms | 676 | 148 | 527 | 156 |
| Seconds with a write p99 over 600 ms, before the loss | 42 of 74 | 0 of 24 | 10 of 22 | 1 of 22 |

The uniform run took snapshots in its last 12 s. In the ramp the zone returned after 23 s, with requests of up to 3.4 s on the second shard, and was replicated 25 s later.
A request's CPU time is about a tenth below that on 12 stores, which had more data for each. No cluster of a sixth of the size was run.
The ramp's lag of 10.5 s began with a backup of 5 GiB to the one S3 server, and ended after it. The collector used 0.4 cores, and the leading controller 0.6.

### Reports held all writes for 0.8 s

In most seconds the write p99 was near 0.8 s while reads were quick. We first suspected the barrier's pause, but the uniform run's snapshots took 2.6 to 4.9 s each and delayed no write.
The reports' errors showed the cause: they came from the rounds that replace a failed barrier. Those hold the writes of all 10,200 partitions for 0.8 s, never finish within that, and are repeated for 10 s.

Barriers left out the slow stores, of which there were up to 19, and a partition with two slow voters then has no quorum. Only the third attempt included them, which is about when a request's 3 s end.
That is inferred: no log names a barrier's gaps. The model in `fleet_test.go`, with such a partition, gave the same 3 to 3.9 s.

| Change | By itself | Verdict |
|---|---|---|
| The coordinator includes all slow stores for 30 s after a gap | In the model 1.7 s once, then 0.1 to 0.2 s; 9 pauses instead of 21 | Removed: the next change needs no failed attempt, and includes fewer stores |
| A leader reports a slow store as active if its quorum needs it | See [the zone's loss](zone-loss.md) | Kept |
| Rounds that replace a barrier start no hold if three of them exceed the longest hold | Not measured | Kept. Such a snapshot then succeeds only without writes |

Do they end the holds? That needs stores that are slow because of their hosts, so the step was repeated on 51 stores, with all three changes. The write p99 fell to that of the uniform run.
But that cluster had at most 9 slow stores instead of 16, and had run no earlier load. The final combination has not run there.

### Found by these runs

- **Nothing limited the number of slow stores.** The preload made 30 of 51 slow, and the planner moved at least 800 replicas after it. 20 million orders took 200 s, against 150 s for 24 million on 12 stores. See [the limit](slow-store-limit.md).
- **A zone's loss took the hot seller's requests to 4 s,** against 1.8 s on 12 stores. Peers noticed it within a second, and the backlog in the clients' pools lasted 5 s. See [elections on slow links](slow-elections.md).
- **A snapshot takes seconds on this network.** See [the barrier](barrier.md#after-a-failure), and [backups beside the feed](backup-beside-feed.md) for the lag.
- **Small sellers were cut 32 ways** in every sale. See [values that only seemed hot](false-hot-values.md).
- **The next run needs more room on the router machines:** about 5,000 requests/s for each instead of 8,500.

## Earlier figures

On 48 stores at 55885d9 or earlier, with 120,000 requests/s and no feed, point reads took 1.5 to 1.7 times the bare round trip (4.1 to 5.1 ms), and 1.3 to 1.7 times at p99 (15 to 20 ms).
Writes took 13 to 16 ms, and 35 to 53 ms at p99. A request cost 330 µs in the stores and 235 µs in the routers.
