# The controller: what it persists, and how it stays under one core

## Problem

The controller holds the catalog, the membership and the directory of 60,000
partitions. It must survive failover in the middle of any operation, never create a
second cluster, tell 1,200 routers about a split within a second, and use less than
one core.

## Design

**One partition, one service.** A controller is a store that hosts only partition 1,
so it gets snapshots, membership changes and the wait after a restart from the same
code as the data. The leader keeps everything in memory and writes records through
one function, `commitUpdate`. A write carries the term, and a write that fails or has
an unknown outcome ends the service; the next one writes a barrier and reloads. There
is no code that reconciles memory with an uncertain write. The price is a pause in DDL
and planning after such a failure.

**Three kinds of state.**

| State | Saved | Why |
|---|---|---|
| Catalog, ids, stores, jobs, operators, pins | before the reply or the first step | cannot be recomputed |
| Routes, ends of operators, their events | in batches, within a second | the stores know them; a saved copy only fills the time until their reports |
| Sizes, load, liveness | never | reported again within seconds |

The planner does not need saved operators: it removes whatever learners it finds. They
are saved so that a failover does not throw away a long copy. A round's operators share
one write.

**Manual changes are goals.** A job records boundaries, a span or a target store, and
derives its next operator from the directory, so it needs no step counter to resume.

**DROP waits for the stores.** Removing a table from the catalog is not enough: a router
with the old catalog would get acknowledgements for rows in a table that nobody reads.
DROP and TRUNCATE return only after every partition refuses the old table id. For a
group that is about to be deleted the wait ends after 20 s, so that a table without a
quorum can still be dropped.

**An empty node at a known address.** It makes the old one lost, which lets restarted
replicas stop waiting. Waiting for an operator instead would block a whole-cluster
restart with one wiped disk, and the operator could only give the same answer. Because
a wrong mount looks the same, the old store is revived if its directory returns.
The first part was later withdrawn: with a rolled-back disk it can lose an acknowledged write, so only `forget` ends the wait.

## CPU at 60,000 partitions

Measured with `test/scale`: real controllers, 1,200 watchers, 300 modelled stores.
The first two rows ran on a machine with a load average of 70 to 135 on 32 cores; the
rest on 16 cores of their own. Each row is one run, except the last, which is three.
Only the processor counts were compared one change at a time.

| Version | No load | Load on every partition | With 2 splits/s | Delivery p99 |
|---|---|---|---|---|
| Every loaded partition reported each 250 ms; planner at 25% duty | 0.72 | 1.77 | 1.55-1.73 | 331 ms |
| Light loads reported each 2 s; planner at 10% duty unless load surges | 0.34 | 0.77 | 0.92-0.93 | 329 ms |
| Replies capped at 3,300/s instead of 5,000/s; even initial leaders; 16 processors | 0.27 | 0.66 | 0.90-0.94 | 367 ms |
| The same on 4 processors | 0.22 | 0.55 | 0.77-0.82 | 392 ms |
| The same on 2 processors | 0.19 | 0.48 | 0.66-0.69 | 380 ms |
| Final, 4 processors | 0.22-0.24 | 0.55-0.61 | 0.80-0.87 | 405 ms |

I expected the watchers to dominate. They did not: decoding and merging 240,000 reports
a second took 47% of the first profile and garbage collection 16%, against 4% for
answering watches. Watches are cheap because they are parked without a goroutine and
routers with the same cursor share one encoded reply. Two processors use the least, but
a planning round takes about 150 ms and a sync blocks another, so the default is four.

## What went wrong

- **Placing 60,000 partitions under the service's mutex** blocked heartbeats for
  seconds. Stores then looked silent and lost their initial leaderships: three of them
  led 34 to 51 partitions instead of 200. Placement now runs outside the mutex.
- **Creating a partition's replicas one after another** let the first two elect a leader,
  which copied to the third: 14,000 needless snapshots in one run. They are now created
  in parallel, about 100 at a time on each store, so that they share a flush.
- **300 real stores on 16 cores** did not finish creating 60,000 partitions within 90 s
  in either version; the cores were saturated. 30 stores take 24 s.
- **Retrying a manual move five times** kept repair away from its partition for up to
  105 s when the target store was lost. Chaos runs and the simulation found three
  variants. A job now fails once a store that it needs is silent, and never interrupts
  a repair.
- **Five minutes of tolerance for a queued copy** also covered a stuck one. A copy now
  waits only while another copy to the same store advances.
- **TRUNCATE freed no disk space** on a quiet store: 48 MB remained after 60 s, because
  nothing compacted the tombstones. Stores now compact a partition that has shrunk.

## Tests

The package tests run real stores and controllers in virtual time, and kill the leader
at each frame that it exchanges during a split, move, merge, CREATE TABLE, CREATE INDEX
and TRUNCATE. Five bugs were planted:

| Bug | Caught by |
|---|---|
| No deduplication of repeated requests | a panic in the package tests |
| DROP does not tell the stores | `TestDroppedDataIsDeletedAndStaleRoutersAreRefused` |
| The first address treats a silent peer as empty | `TestEmptyControllerRejoins` |
| Catalog read without a quorum | nothing at first, because the old leader stepped down before the test asked; now `TestDeposedLeaderServesNoStaleCatalog` |
| Silence counts while the controller itself is cut off | nothing at first; now `TestIsolatedControllersDeclareNoStoreDead` |

## A dead controller

A dead voter blocked the restart of any other member, which waits for every voter's report, and a spare fourth controller added no
tolerance. The leader now makes a member a learner after the dead timeout and a voter when it answers, as the planner does for stores.
Removing it instead was rejected: a controller that was only cut off never asks to join again. The price is that of the stores' rule: while
two voters remain, the returning third cannot stand in for one of them until it has been promoted.

## The planner on a model cluster

The planner on a model cluster with uneven partitions and 5% empty stores, where a copy takes one round
(`go test ./internal/control/placement -run '^$' -bench Convergence -benchtime 1x -v`, one run each on 6 CPUs of a shared machine):

| Stores | Partitions | Quiet round | Slowest round | Last move after | Largest deviation of load, size | Peers: mean, most |
|---|---|---|---|---|---|---|
| 300 | 60,000 | 13 ms | 83 ms | 93 s | 6.4%, 6.9% | 7, 28 |
| 1,000 | 200,000 | 56 ms | 370 ms | 88 s | 7.1%, 6.2% | 17, 29 |
