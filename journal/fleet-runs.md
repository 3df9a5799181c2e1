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

Question for the repeated step: do the changes below end the holds of 0.8 s? That needs stores that are slow because of their hosts, among 10,200 partitions, so it uses the same 51 stores.
