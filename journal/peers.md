# Comparing with other databases

## Problem

A ratio means something only if each peer runs at its best, on the same CPUs, under the same generator and gates.
The results are in [performance](../docs/performance.md).

## Settings

| Peer | In its favour |
|---|---|
| MariaDB semi-sync | Replicas neither sync nor have to keep up; reads go to the primary; minimal row images; a 4 GiB buffer pool |
| etcd | Blind puts, sent straight to the leader; rare snapshots |
| MongoDB | No retryable writes; one configuration server; no limit on the client's pool |

MariaDB's threading mattered most. Single trials of 4 or 5 s on a busy machine:

| Server | Threading, connections | Requests/s | Read p99 ms | Write p99 ms |
|---|---|---|---|---|
| Unreplicated | Threads, 1,280 | 32,000 | 10,093 | 11,010 |
| | Threads, 256 | 24,000 | 12 | 38 |
| | **Pool of 8, 1,280** | 32,000 | 7.9 | 20 |
| Semi-sync | Pool of 8, 640 | 16,000 | 2,884 | 2,327 |
| | Threads, 640 | 16,000 | 18 | 131 |
| | Threads, 640 | 14,000 | 148 | 197 |
| | **Threads, 256** | 14,000 | 8.3 | 48 |

The defaults would have flattered hotsplit. `mariadb-semisync-pool` now has 64 groups, which was not measured.

## What weakens the comparison

- conda-forge installed etcd 3.4.16. A prototype measured 23,000 puts/s on 3.7, which would make the ratio 3.6 to 3.9.
- A limit of 150 s cut three searches short. MongoDB's first and third rounds had missed at 3,270 and 4,631, and semi-sync's
  first at 20,597. With those bounds the ratio to MongoDB is still above 19.
- A round starts at the previous round's rate and moves in steps of 8%, so equal figures are not that precise.

## Wrong guesses

- **hotsplit would hold 38,000 requests/s of the mix,** as single trials had. It missed that rate twice. Its read p99 stays near
  10 ms over a wide range, so one unlucky trial ends a search at 28,000. MariaDB semi-sync has a sharp knee.
- **A search would take two minutes.** Doubling from a good estimate wasted trials, so the steps now start small. Some searches
  still took longer, because MongoDB starts slowly and an overloaded trial drains slowly.
- **MariaDB servers can share a temporary directory.** A starting one deleted the tables of another's installation.
