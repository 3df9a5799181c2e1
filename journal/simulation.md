# Deterministic simulation

## Problem

Faults in splits, merges and moves need rare interleavings, and a failure that cannot be replayed is rarely understood. The
code to test is ordinary concurrent Go, Pebble included.

## Options

| Option | Result |
|---|---|
| Write every component as a state machine under one event loop | Not built. It leaves out Pebble and the real goroutines, where two of the bugs below were, and would shape the request path for the test. |
| `testing/synctest` alone | It fakes time, but not map order, `select`, timer ties or preemption, so a seed does not replay. |
| `synctest` on one thread, with a runtime patched through `go test -overlay` | Chosen: 19 small patches, and no change to the product. |

The patches also let a goroutine run a hook before each lock. There it yields or stalls at random, which gives interleavings
that a single thread would not have. A paused or killed process stops there, so a kill runs no cleanup code, as in reality.

What broke replay or the harness:

- **Maps with pointer keys** iterate in address order. `context` has one, which is patched. I had written another in the
  transport: two repeated seeds agreed, but 5 of 50 did not. After the fix 50 of 50 agree.
- **Tracing changed the run**, through `sync.Pool` and protobuf's lazy initialization, which take locks.
- **A killed process kept a global lock**: the Raft library's random source, around the lock in `testing/cryptotest`.
- **Pebble's `MemFS` nests locks**, so a process killed inside it would block the crash. The simulated disk is separate code,
  which also gave it torn sectors and Linux's behavior after a failed `fsync`.

## Bugs found

| Seeds | Failed | Causes |
|---|---|---|
| 120 | 12 | 1, 2, and limits of the harness |
| 2,000 | 28 | 3 to 8 |
| 3,000 | 12 | 2 again, 9, 10, and limits of the harness |
| 10,000 | 10 | 9 again, 11 to 13 |
| The same 10,000, after those fixes | 1 | 14 |
| 2,000 at 900e40a | 0 | |
| 1,501 at 563bcd8 | 1 | 15 |
| 10,000 at 0dad6f0 | 1 | 16 |
| 15,000 at 9fd40e6 | 0 | |
| 1,200 of the failover sweep at 9fd40e6 | 3 | 17, 18 |
| 6,000 at 5a0a30a | 0 | |
| 10,000 of the failover sweep at 5a0a30a | 7 | 20 to 23 |
| 10,000 at 0d0505d | 1 | 24 |
| 10,000 of the failover sweep at 0d0505d | 1 | 25 |
| 10,000 at bf816ef | 1 | 26 |
| 4,000 of the failover sweep at bf816ef | 0 | |
| 10,000 at 5b01838 | 1 | 27 |
| 4,000 of the failover sweep at 5b01838 | 0 | |
| 10,000 at 12de930 | 1 | 28 |
| 4,000 of the failover sweep at 12de930 | 0 | |

1. Pebble's `Fatalf` returned. After a failed manifest sync Pebble deleted live tables, and the store could not start again.
2. A manual merge kept moving a replica to a lost store, and blocked the repair.
3. Removed replicas destroyed themselves as soon as a joint configuration ended. After a power loss the survivors had not saved
   that commit and needed the old majority for ever. A voter now becomes a learner first, and a later entry removes it.
4. A store that was removed and added again refused every snapshot: its tombstone had the current generation.
5. A restarted replica took an older tombstone for silence, and waited for replicas that had never run to raise their term.
6. A lost store's report kept the log floor above both survivors.
7. One flipped bit in the identity file left a node running that no peer accepted.
8. A partition that was down to two voters could not recover from the loss of one disk.
9. An uncommitted entry on a learner, and later on an incoming voter, kept the log floor above every candidate.
10. The first controller starts as a group of one. With a corrupt log and no flush since, it came back as one and led beside the
    real group.
11. After the fix for 3, a failover could leave a replaced controller in its group as a learner.
12. A removed leader whose peers had all moved away was never told, and its span blocked other snapshots.
13. A partition stayed at two replicas for ten minutes, because the only other stores had recently been full.
14. Seed 11122 at ab27127. One voter of three was being demoted when a second lost its disk. The joint configuration's
    new half then had one voter of two, and the partition stayed unavailable although two replicas were running. The remedy for 8
    now applies inside a joint configuration too, and that seed passes with it.
15. Seed 200010 at 563bcd8. One controller was demoted, a second lost its disk and was forgotten, and the survivor then promoted the
    first. The joint configuration's old half still needed the forgotten voter, for which only a new half of two was answered.
16. Seed 7940 at 0dad6f0. A voter kept the longest log but lost its replica, so nobody could be elected; see [old disks](old-disks.md).
    The controller still counted that store as the leader, because none of its reports mentioned the partition.
17. Sweep seeds 100316 and 100864 at 9fd40e6. A store returned with an old disk that lacked an idle partition. The leader sent one heartbeat
    at the restart, which was lost, and slept again. The replica stayed missing and unreported, and the next disk loss blocked the partition.
    A leader now stays active until each live follower has answered since its start.
18. Sweep seed 100854 at 9fd40e6. A leader with a stalled disk kept sending heartbeats, and each ended a follower's pre-vote, so a write
    timed out. A pre-candidate now ignores the appends and heartbeats of a store that is not live.
19. One of 120 sweep seeds. A requested merge moved a partition to the two voters of a neighbour that awaited repair, and the next failure
    took its quorum. The merge now uses the larger set of voters.
20. Sweep seeds 202572 and 209640 at 5a0a30a. A requested move cancelled the addition of a third voter. The store completed it, and the move,
    planned for two voters, then removed one. A manual job now waits for a move that adds a voter.
21. Sweep seed 207778, and by its log 209098. One delayed frame of a dead store made it live again for 800 ms, and with it its leaderships, so
    a follower refused pre-votes. A follower now forgets a leader whose store stops being live.
22. Sweep seed 203552. Two followers whose ticks were 0.5 ms apart split the vote twice; their random delays fall on only six ticks. Of two
    pre-candidates with equal logs, the higher id now yields.
23. Sweep seeds 207058 and 209387. A write waited for a merge, and then 1.3 s for a stalled disk to be noticed, and timed out just after the
    election. A log write now counts as stalled after 800 ms instead of 1 s, like a silent store.
24. Seed 307470 at 0d0505d. A disk was lost and another voter restarted 0.2 s later, inside a joint configuration. That needs the operator, but
    the status counted only the new voters and showed no unavailable partition, so the simulated operator never acted. It now counts both halves.
25. Sweep seed 306454 at 0d0505d, a defect of the harness. A leader lost power and its disk, and its peers noticed only after 1.6 s. The write
    had also waited for a merge. `ResetConnections` missed the killed process's closed sockets, so four Raft frames arrived 783 ms late and
    restarted the 800 ms liveness timeout. A replay that discarded only those was identical up to then, noticed the failure after 840 ms, and had
    a longest write of 1,162 ms. The reset now discards them. The product is unchanged: a store that is cut off and then killed can deliver such
    frames, and its failover then starts that much later. `TestRandomFaults` still delivers them.
26. Seed 401242 at bf816ef. An isolated store missed a split and its removal from the parent, and a second voter of the child lost its disk. Only a
    parent that a snapshot replaced exempted its children from recovery, so the child waited for the lost voter, although nothing had restarted.
    A removed parent now does too. A merged one does not, because its log cannot show when its span was split again; that case still needs the
    operator. `TestChildOfARemovedParentRestoresQuorum` fails without the fix. With every removed parent exempting its children, even one from an
    old disk, `TestChildOfARolledBackParentRecovers` read 1 after 2 was acknowledged.
27. Seed 506483 at 5b01838. A follower's descriptor was four generations old and did not name its leader, whose store was then lost.
    The follower still reported that leader as live two minutes later, and ignored the other voter's pre-votes, so the partition stayed unavailable.
    A change of liveness reached only the members in a descriptor, and now reaches a newer sender too.
28. Seed 604403 at 12de930, **a safety defect,** fixed later; see sole-voters.md. The first controller's Pebble manifest was truncated, and all controllers lost power. It restarted
    with the log and descriptor of the cluster's first moments, at generation 2, in which it is the only voter. Recovery probes only other voters, so it led
    alone in term 3 and committed entries 5 to 9 over the 310 that its peers had applied. They later voted for its higher term, and nothing committed again.
    Why its log also ended at entry 4 was not traced. A sole voter could ask its learners and its `--join` peers for a newer membership before it leads, and
    a voter could refuse a candidate whose log ends below its own commit index. Neither was tried.
29. Seed 11 of `TestListsUnderRandomFaults` at d19c608. A follower acknowledged a split and missed both messages with its commit. The idle leader
    sent no more, so the unsplit replica refused the children's snapshots for ever. A leader now stays active until its live followers have applied
    its last control command.
30. Seed 305711 at 28482e2. A store that was cut off missed a split, and the parent was then merged away. The child counted as possibly older than
    the process, and waited for a voter whose disk was lost. A merged parent that was not frozen on this store now vouches for its children too.

The run at ab27127 acknowledged 32 million requests through 137,000 injected faults, 155,000 splits, 153,000 merges and 275,000 moves.
A fix changes the schedule of every seed, so a seed that passes afterwards does not prove it; only the failure rate does.

None of these gave a client a wrong answer in a run, although 10 could have. I had expected the ownership checks to fail first;
nearly all of the bugs were in recovery, and were found by requiring it to finish unattended.

Three kinds of run were invalid, and are no longer drawn. A clone of a sole controller is a quorum by itself. A copy throttled to
100 KB/s cannot finish with 32 KB of log retention. And losing a disk while another voter is demoted is a second failure, which
needs the operator (8), so runs with no spare store and a short dead-store timeout lose no store's disk. The controller can
still demote a voter when the spare stores are unusable, which is probably how 14 arose.

## Seeds that did not replay

Heap addresses differ between runs, and reached the schedule in two ways.

| Cause | Before | Fix |
|---|---|---|
| A `sync.Map` with pointer keys locks more often when their hashes collide, and each lock draws a random number | 3 of 16 runs of seed 1 differed | A flag in the key's struct: 0 of 16 |
| `select` starts the timers of its channels in address order, and each draws its tie-breaker | With the first fix, 2 of 32 pairs of runs differed | Channels sort by creation: 0 of 120 pairs |

The logs diverged only long after the cause. To find the second one, both runs recorded the random state and the callers at every lock.
The first difference was the branch of the Raft ticker's `select`, at an equal random state.

## Planted bugs

One at a time, against seed 1 of the scenarios and 12 random seeds.

| Bug | Caught by |
|---|---|
| No ownership check at apply | 6 runs, among them `TestRandomFaults`: wrong bank total |
| No ownership check when a read executes | `TestReadAdmittedBeforeSplitIsCheckedAgain` |
| Acknowledge before the sync ends | `TestPowerLossOnAllReplicasKeepsAcknowledgedWrites`, 5 of 6 seeds but not seed 1 |
| No deduplication records in a split's children | `TestRetryAcrossReshapingReturnsFirstResult`: duplicate key |
| Read without a quorum | `TestDeposedLeaderServesNoReads` |
| A new leader reads before it has applied its log | `TestPowerLossOnAllReplicasKeepsAcknowledgedWrites` |
| A restarted replica trusts its disk | `TestRolledBackDiskServesNothing` |
| A frozen partition keeps serving | 11 of 12 random seeds, and two merge scenarios |
| Range reads are not validated in one partition | Every random seed: write skew |
| An unknown outcome is reported as retryable | 4 of 12 random seeds |
| The log is truncated above the flushed index | Nothing at first; now `TestLogKeepsUnflushedWrites` |
| No flush before a snapshot's ingest | Not a bug; see below |
| A destroyed replica frees its span before its rows are deleted | `TestDeletionSparesReturningReplica`: a row was missing |
| No log is kept for a learner that falls silent | `TestCopyResumesAfterItsTargetWasCutOff`: two snapshots |
| No catch-up throttle | `TestSlowLearnerThrottlesWritesUntilItCatchesUp` |
| The log for a learner is unbounded | `TestCrawlingMoveIsDroppedWithinBoundedResources`: the move was never dropped |
| The end of a move is not saved with the next one | `TestEndedMoveIsNotResumedAfterFailover` in `internal/control/controller` |

The flush before an ingest is redundant for safety, which is why 92 random seeds missed its removal. An ingest holds the partition's
own state and applied index. Every unflushed split or merge that it depends on wrote those keys, so the ingest overlaps the memtable,
and Pebble flushes first by itself. Other partitions' deletions are flushed before their span is free.
`TestIngestIsNotDurableBeforeItsSplit` builds the case, with the split only in the memtable and a power loss straight after the
ingest. It passes without the flush, and guards that behavior of Pebble.

Recovery hides durability bugs: one replica that keeps a write repairs the others. The random runs missed both planted ones,
and they showed only when all replicas lost every unsynced byte together. Removing only the store's ownership check at apply
was not caught either, because the state machine checks each key again; the table's bug removes both.

## Separate machines

At `0dad6f0`, `hotsplit chaos load` ran for 100 s on six stores on separate machines, with five power losses (two of all stores), a
zone cut and a one-way cut. Its 390,170 operations had no violation, 302 writes had an unknown outcome, and `hotsplit check` found no problem.

## Runs after row locks and restart markers

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| 01cdf53 | 10,000 | 1 | An owner waited behind a waiter for its own [lock](row-locks.md). Fixed |
| d9b1a69 | 6,237 | 4 | The operator had been restricted to forgetting a lost disk only after a reboot. These seeds lose a disk where a [restart marker](restart-marker.md) proves nothing. Not fixed: the three cases are now stated limits, in which the operator may act |
| d0728a7 | 10,702 | 2 | Two upgrades waited for each other's increment. Fixed |
| 640e012 | 11,091 | 0 | |
| 6da8b03 | 10,988 | 0 | |

## Seeds that stopped replaying

Two dependences on addresses arrived with snapshots. Printing the random state and the callers at every lock, and comparing two runs, gave the first differing lock.

| Cause | Fix |
|---|---|
| A store released a snapshot's holds in the order of a map with pointer keys | The keys are partition ids. The patched runtime ends a run that locks inside such a loop. Refusing every such loop also hit harmless ones |
| The build tag `invariants` is also Pebble's, where it disables seek optimizations by the iterator's address | Ours is `hotsplit_invariants` |

The workloads with barriers and reads of the past run only under random faults. In the scripts they broke assumptions, not the system: reads from the operator's host
made a store that no router reached count as reachable, clock ceilings made an old log as long as the current one, and a lease that was renewed for ever kept a dropped index's job open.
The first also failed 1 of 33 seeds without them, when the routers began to relay before the store had noticed the cut. That script now drops relayed requests.

## A run of 10,988 seeds

At commit 6da8b03, all 10,988 seeds of `TestRandomFaults` that were run passed: the first 36 to 77 of every hundred from 2,000,000 to 2,019,199.
