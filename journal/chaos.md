# Faults on real processes

## Problem

A fault test is worth something only if it fails when the system is wrong. The first 23 faults ran clean on the first day,
which could mean either.

## Cutting the network

| Option | Result |
|---|---|
| iptables or network namespaces | Not used: they need root. |
| A fault switch inside the nodes | Not used: test code in the product. |
| A TCP proxy in front of each node | Chosen. A `sock_diag` query tells which node opened a connection, so cuts have a direction. With a scan of `/proc/net/tcp` instead, eight short cuts on a busy machine identified no connection. |

## Planted bugs

Each was compiled into a copy of the binary and run under `hotsplit chaos` for 25 to 70 s.

| Bug | Fault | Result |
|---|---|---|
| No deduplication | `drop-replies` | 435 doubled, 254 refused but present, wrong bank total |
| Row reads not validated at commit | none | 235 lost updates, 72 not serializable |
| Reads ignore prepared writes | `kill-routers` | A dependency cycle; rows missing after an acknowledged insert |
| No ownership check | none | The preload failed on a second check in the store |
| Reads without a quorum | `cut-store-peers`, `pause-store`, `cut-one-way` | **Missed**, in two runs on a starved machine |
| The same | `pause-in-cut` | A dependency cycle |
| No wait after a restart | `rollback-in-cut` | Failed in four runs of four, but because the final reads never completed; no lost write was named |

The miss was the useful one. A stale read needs a leader that has seen no sign of its successor, and a router that has not
heard of it either. None of the single faults gave both, so `pause-in-cut` pauses a store and a router together and resumes
them behind a cut. For the same reason a rollback by itself tests little: two other replicas have the writes.

Random targets were a second wrong guess. With about 12 partitions on 6 stores, two isolations of a store delayed no request
by more than 0.2 s. Faults now prefer the leader of a busy partition, and the seed no longer fixes the target.

## Real bugs found

- A manual move or merge kept retrying against a lost store and blocked the partition's repair for 20 to 106 s.
- A store that was added back as a learner while it still held its old replica never received a snapshot.
- A router cut off from the controllers answered 1146 for a table that existed.
- A restarted replica fell back into a joint configuration, because its commit index was not durable. It had the longest log
  and needed a lost store's vote, so two live voters of three elected nobody.
- A merge that began while one replica lagged stalled the hot seller for 1.7 s before it failed, and a request took 2.16 s.

Delay checks need CPUs of their own. At a load average above 200 the same runs failed them by the dozen, with no wrong answer.
On 16 dedicated CPUs, 22 single faults at 2,000 requests/s failed no request, and the longest took 1.02 s.
