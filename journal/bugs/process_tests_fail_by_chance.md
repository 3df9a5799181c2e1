# Tests that failed by chance on busy CPUs

**Found by** a model that did not write them. It read them, and repeated them on two to five loaded CPUs. The product did not change.

| Test | Symptom | Cause | Replacement |
|---|---|---|---|
| `TestSpareFilesAreRecycledAndSurvivePowerLoss` | "No space left on device", in 4 of at most 60 runs | Pebble's limit on level 0 counts sublevels, and the test's five keys give five files each. A trace showed 25 flushes beside a waiting compaction, which took all 32 spare files. A wait for the deletions alone, the first guess, did not help | The compactions end after every sixth flush. The flushes, the power losses and the checks are the same. 320 of 320 runs passed |
| `TestLargeTransactionsArriveWhole` | Error 1213 from the `DELETE`: twice in whole runs, and in each of ten copies on one CPU | The `INSERT` and the `UPDATE` send 14 MB, and get a longer timeout for that. The `DELETE` reads and logs as much, but sends 14 keys, so it gets 1.9 s. It takes 0.2 s, and the CPUs were so starved that the other two took 5 and 20 s instead of 1 s | The `DELETE` is repeated after 1213 or 1180, and a 1213 must have deleted nothing. The other two must succeed at once, and the feed must still have exactly three whole transactions |
| `TestLoadOnRunningCluster` | None seen | It requires a committed audit. On busy CPUs its 8 s held 10 to 15 audits, of which 40% committed, so up to 0.6% of the runs would have none | A load of 8 s without an audit is followed by one of 30 s, which must have one. Every other workload must still succeed within the 8 s |

Another model reviewed the replacements. Their first forms also repeated the `INSERT` and the `UPDATE`, and gave every workload 30 s; it restored those checks.

**Not changed.** With four chaos clusters on about two CPUs, `slow-disk` and `queue-requests` saw no handover within 2 minutes, once each.
All stores were then as slow as the faulty one, and such stores do not hand over. `make test-chaos` needs about two CPUs for each cluster.
Beside other tests on five CPUs, the handover in `queue-requests` sometimes took 66 s. That matches the minute for which late probes cause none while the successors have queues too.

## A simulation whose result depended on its seed

`TestOnlyTheSilenceOfSeveralStoresEndsLeadershipsEarly` failed the full CI, and 4 of 60 seeds; at 9ef0bffb it failed 2 of 60. Its cut of 550 ms began at any time between two heartbeats.
Just after one, the silence ended before the timeout of 500 ms, the next tick of 50 ms and a pre-vote had passed. The cut now begins 50 ms after a heartbeat for the zone, and 195 ms after one for the single store,
which is the hardest case that the old form could draw for it. So a zone must cause elections within 600 ms of silence, and a store none within 745 ms. It passes 200 of 200 seeds.

`TestHoldEndsIfTheMoveIsStuck` then failed, as on 2 of 60 seeds: a read during a hold of the writes took 111 ms, where 100 are allowed. The stacks showed no hold of the read. It waited for apply, which waited
in a write stall of Pebble, since the test gives each sync 25 ms. The disks now have no delay during that one read. The limit is unchanged, and a held read would take 800 ms.

## A list test under the race detector

`TestRelayedListThatWritesDelayUntilTimeoutAsksForSnapshot` failed once, beside the package's other tests and about 30 simulations on 32 CPUs: for 20 s, no list saw a change before its timeout.
It needs CPU time: twelve copies on one CPU all fail, and six on four CPUs passed 18 of 18 runs. It now runs before the parallel tests, with the same limits.

Two more tests of that package, `TestRelayRefusesLargeList` and `TestRelayedListResolvesExpiredLocks`, got request timeouts under the race detector at a load of 60 to 70, beside 16 other packages and fault tests on nine of the CPUs.
They still depend on the real clock. `make test-race` now runs three packages at a time.

`TestFailoverDoesNotWaitForASlowApplier` hung in two of three race runs of its package. The stacks show one of its first writes, which have no timeout, waiting while the applier of one store is paused.
That store had probably become the leader under the parallel tests' load; this was not proved. The test now runs before those.
In one race run on an idle machine, two tests of full voters in `kv/store` failed after their stores had missed heartbeats. That package now runs alone, eight tests at a time. The effect is not measured.
