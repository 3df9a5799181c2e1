# Slow and unreachable stores

## Problem

Liveness was binary, with a timeout of 800 ms. A store with 150 ms of network delay or a disk of 40 IOPS kept its leaderships and set the
p99 of the whole cluster. One that only the routers could not reach kept its keys down for the whole cut.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | The store, from reports in its peers' heartbeats | The controller: it is off the data path, and would need an operator for each leadership |
| Threshold | Relative to the median of the peers that have a sample | A fixed one, under which every store of a busy cluster hands over |
| A saturated store | Exempt if it gets more CPU time than its median peer | Handing over, which passes a hot partition around its three replicas while the planner is splitting it |
| Unreachability | Followers count their redirects, and the leader compares them with the requests that arrive | Reports from routers: one router with a bad network would accuse many stores. Counts weigh it by its traffic |
| Return | A hold time that doubles, and for an unreachable store a router's probe | A fixed hold time: the symptom often leaves with the load |

## What failed

- A peer first echoed each timestamp once. A store under a CPU quota sends and receives in the same burst, so most of its round trips looked
  short, and the simulation took 3.5 to 5.5 s. Every batch now echoes, and late timers count too; these two were not measured apart.
- With a factor of three and no offset, a 150 ms delay took 3 s to detect on a machine with a load average of 70. The rule is now twice the
  median plus 30 ms.
- Six periods for unreachability let a request take 2.1 s, so that rule uses four.
- With all stores under a quota, one whose log writes happened to span its pauses looked like a slow disk. A write now counts only if it
  also stands out from the store's own timer delay.
- Each later leader change between healthy stores still cost 150 ms, because a new leader fetches row locks from all replicas. It now skips
  a store that has handed over.
- A move test modelled a saturated leader by delaying its messages only. That is now a slow store, so the test also reports its CPU use.
- The unreachability rule first compared redirects with new requests only. A router also asks a follower every 200 ms while it waits, so
  with syncs of 100 to 200 ms on all disks a reachable leader handed over, and sometimes its successor too. The slow learner scenario failed
  10 of 40 seeds. Unanswered requests now count in each period, which alone left 3 of 48.
- Those three came from the scenario's 200 KiB memtables, not from the routers' windows or the throttle, as first suspected. A flush that
  separates the store's records from rows takes one more sync, and the stalls cut the unthrottled rate by a fifth. With 4 MiB memtables
  48 of 48 seeds pass.

## Measurements

Time from the fault until the store was seen to lead nothing, on running processes on a shared machine, one run each.

| Fault | Stores, requests/s | Time |
|---|---|---|
| 150 ms of delay | 4, 300 | 2.0 s |
| Stopped for 90 of every 100 ms | 6, 500 | 1.9 s |
| Cut from the routers | 6, 500 | 1.8 s with six periods |
| 40 write IOPS, by control group | 6, 2,000 | 2.7 s |
| A quota of 0.05 CPUs, where it used 0.3 | 6, 2,000 | 3.6 s, read from the throttled store's own metrics |

With nine stores at a quota of 0.4 CPUs, all throttled and offered twice the load that they served, no store declared itself slow in 27 s.
None did in a step of 80% of the writes onto one seller either.

## Under the sale

Six stores at 4,000 requests/s, with faults in quick succession, found five more causes. docs/operations.md has the later figures.

| Seen | Cause | Change |
|---|---|---|
| Read p99 of 45 ms for 6 s after a handover | The other follower was in its hold time, so reads queued behind the slow one until the next tick | A read that must ask an avoided peer asks all |
| A request of 2.3 s under 150 ms of delay | It lasted until the handover, which took as long | Four periods suffice above 130 ms |
| A handover after 4.8 s under that delay | Probably the exemption of hot stores, since the shared CPUs were busy | None if even the shortest round trip is long and timers are not late |
| 3.9, 3.1 and 2.3 s under a quota of 0.05 CPUs, and 248 errors 1180 | The starved detector ran late, and counted its runs | A late observation counts twice: 2.5, 3.0 and 1.5 s with 122 errors, then 1.8, 2.0 and 1.6 s with none |
| 4.1 s and 127 errors 1180 after a cut from the routers; 0.9 to 1.2 s in three other cuts | Both other voters were in their hold time | An unreachable store hands over to them too. Three later cuts took 1.2 to 1.5 s |

With this detector, six stores that shared 3 and then 4 saturated CPUs for 40 s, at median latencies of 10 s and 0.3 s, marked none slow.

A store under such a quota also needs up to 0.9 s for the transfers. Followers that take over without it would be faster, and were not built.

The slow disk of chaos is a wrapper of the store's file system, because a control group needs root and a block device.

## Repeated faults

Sixteen faults in four minutes lengthen the hold times until most stores are in one. Three handovers then took 3.9, 13 and 18 s, because both other
voters were marked slow. A store with symptoms now hands over to a voter that has had none for 10 s. Without those 10 s, three voters that are slow only
under load would pass a leadership around as fast as they detect it. The same seed, twice, and 32 further delays then took 1.0 to 1.9 s.

A read p99 of 48 ms after `delay-store` looked like one tick, so the guess was a late hedge. It was the generator's backlog. In those 64 faults, 841 point reads
took over 30 ms in the first 250 ms after the handover and 2 later, and all but 12 had spent that time waiting for a client connection. Reads have a
pool of their own, which explains why writes were not affected.

## The thresholds

| Reason | Condition | Look at |
|---|---|---|
| `its round trips take ...` | For 1.2 s, 30 ms more than twice its peers'; or for 0.8 s, 130 ms more | The network, the CPU quota, other processes |
| `its log writes take ...` | For 1.2 s, 30 ms more than twice its peers' | The disk |
| `routers cannot reach it` | For 0.8 s, most requests that its followers redirect to it do not arrive, or arrive only through them | Firewalls and routes |
| `... of the routers' probes take over 50ms` | For 1.2 of 3.2 s, 0.4% more than three times the median store's share. Needs a leading controller. Up to 10 s later for an overloaded leader of a hot, spread value | Queues in the network |
| `... of the routers' packets to it are lost` | The same, by Linux's TCP counters | Packet loss |

A store that is only saturated by its own load is not slow, and neither are stores that are all
equally slow. A store accepts leaderships again 10 s after its last symptom. That time doubles
with each relapse, up to 10 minutes. An unreachable store also waits until a router reaches it.
If all other voters are marked slow, a store hands over to one that has had no symptom for 10 s, and an unreachable store to any.
Controllers do not hand over for slowness. One that no store, or no router, can reach hands over to one that they can. If none is reached by both, the stores have priority.
One that cannot call a majority of the running stores hands over to one that can. If the leadership returns, it chooses that successor again only after the dead timeout plus 5 minutes.
One that can call a majority reaches each other store through a store that shares a partition with it, from cluster version 3.
