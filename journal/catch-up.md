# Catching up from the log

## Problem

etcd/raft reads entries through `Storage.Entries` while it is stepped, so under `Node.mu`. A store that returned with 600 replicas made each
peer read up to 4 MiB for each of them, one scattered entry at a time. A campaign read the whole apply backlog. And a partition kept only
16 MiB of log for a dead member, so a short outage copied large partitions again.

## Options for the reads

| Option | Verdict |
|---|---|
| Return placeholders of the right size, and load the data before sending or applying | Not built: one missed path would replicate zeros |
| Return nothing, read a page in the background, and prompt Raft again | Chosen. Raft takes an empty result as "not yet" for appends and applies, and probes need no read at all |

A campaign's scan panics on an empty result. It looks only at entry types, so it is answered from a list of the membership changes.
Forbidding campaigns during a backlog would block a group whose longest log has the slowest applier.

Tombstones were Pebble reads under the mutex too. They are now read before a batch takes it.

## Measurements

Three stores, 600 partitions, one store stopped with SIGTERM. One run each, on a machine whose CPUs and one disk were shared with other
work: the write p99 was 20 to 100 ms before the return, so these show stalls and not whether the gates hold.

| Build | Outage | Requests/s | Longest request after the return | Failed |
|---|---|---|---|---|
| Before | 1 min | 5,000 | 10.5 s, and still 4 s after 35 s | 1,243 |
| Background reads | 1 min | 5,000 | 0.71 s | 0 |
| Background reads | 10 min | 2,000 | 1.03 s | 0 |
| Background reads; the returning store on tmpfs | 2 min | 3,000 | 0.50 s | 0 |
| The same, and no leadership while it catches up | 2 min | 3,000 | 0.23 s | 0 |
| Background reads; all stores on tmpfs | 100 s | 3,000 | 0.09 s | 0 |

With five stores and 1,000 partitions, most replicas were rebuilt elsewhere during a 2 minute outage, and the store received 530 to 560
snapshots as they moved back. No request failed. The longest took 0.17 s in one run, and 1.7 s in another at a load average of 120.

The remaining second looked like the kernel's 8 MiB read-ahead delaying log syncs. `FADV_RANDOM` cut the bytes read from 47 to 34 MB and
gained nothing visible, so it was dropped. The events showed another cause: the planner gave the store leaderships in its first second,
and in a similar run 14 MB then waited for its applier.

## Retention

A dead member's backlog is kept up to 16 MiB plus half the partition's size. The half is an estimate, not a measured break-even. With six
partitions of 390 MiB, 500 writes/s of 8 KB rows and a 2 minute outage, the store caught up in 17 s without a snapshot and without a
"no progress" event. A longer log also lengthens the next start, which reads all of it.

## A full log disk

Truncations queued behind the write that the full disk refused. They are now also copied into a batch of their own, for which the log has
a reserve. That alone does not recover: nothing can be truncated before a flush, and a flush was due only after 128 MiB of growth.

## Pacing

`hotsplit chaos --sale-only` showed the gates missed for as long as the backlog lasted: four readers took the leader's CPU. A backlog for which
no commit or move waits is now read one page of 32 KiB at a time, with pauses. Each appended byte pays for two without a pause, so it always ends.
A fixed rate was not built, since it fits only one disk and CPU.

Three stores, 600 partitions, 8 CPUs, tmpfs, one run each. No request failed. Other work kept the host's load average at 40 to 250.

| Time spent reading | Outage, requests/s | Read p99 before the return | Worst 10 s after it: read; write p99 | Longest request |
|---|---|---|---|---|
| Unpaced | 1 min, 4,000 | 4 ms | 14; 39 ms | 0.28 s |
| Unpaced, one CPU for each store | 2 min, 3,000 | 3 to 17 ms | 58; 175 ms | 0.29 s |
| A sixth, one CPU for each store | 2 min, 3,000 | 10 to 18 ms | 25; 52 ms | 0.14 s |
| A sixth, at a load average of 250 | 2 min, 4,000 | Not read | 132; 579 ms | 1.76 s |
| A sixth | 10 min, 3,000 | 4 ms | 16; 31 ms | 0.21 s |
| A twelfth | 2 min, 3,000 | 15 to 22 ms | 38; 74 ms | 0.21 s |

So no run held the read gate, and most were outside it before the return. In the 10-minute run the backlog ended after about 8 s, with 3 snapshots among 636 replicas,
and the generator's own lag rose meanwhile, which points at the shared CPUs. The promotions take 20 s anyway, so the share was halved. That gain is not measured.
On a quiet machine, three outages of one minute then held the gates; see docs/operations.md.

## Ten minutes

Two of the first three runs had a p99 of 420 ms, with nearly the same figures. That was chaos itself: it copied its slice of 2.4 million requests under a mutex.
Neither the benchmark nor the corrected chaos showed it. Each return that was counted took 3 snapshots, and the rest came from the log.

On separate machines, the read p99 of the 10 s after a return was 28 to 180 ms in six of six runs, while writes were unaffected. A router asks a follower for its term
with each read. Once the dead store was a learner, the leader needed no report, so the router recorded no failure and kept choosing it. Each read then waited for
a store that accepted connections but was still opening its files. A report that the leader declines now counts as a slow one, and a single read measures a slow follower again.
The same machines then had 6 to 32 ms in nine runs. The two changes were not measured apart.

The catch-up still often doubles the p99, by an amount that follows the host's load: from 1.5 to 1.9 ms on a quiet one, and from 8.7 to 19 ms on a busy one. A peer spends a
tenth of its CPU time on the reads. Reading for a thirty-sixth of the time took 73 and 84 s instead of about 55, and gave a worst read p99 of 8, 11, 23, 23 and 70 ms.
That is no gain above the noise, so the twelfth stays.

## The cost to the peers

While no commit waits for it, each peer spends a twelfth of the time on reading its backlog, or what it takes to read twice as fast as the log grows.
A peer that restarts meanwhile reads only the newest 128 MiB of its log, and `.summary` files for the rest. Deleting those is safe.
