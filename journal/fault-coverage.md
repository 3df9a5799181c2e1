# Known kinds of fault and their tests

Each row is a fault that was reported against a similar system. Tests without a package are in `internal/tool/simulation`, where
every test ends with the same checks: linearizable rows, each acknowledged row once, no trace of a refused write, whole
orders, ranges without gaps or overlaps, equal replica checksums, and no crash. `TestRandomFaults` mixes most of these faults too.

| # | Fault | Test |
|---|---|---|
| 1 | A read admitted before a split is answered after it | `TestReadAdmittedBeforeSplitIsCheckedAgain`, `TestLaggingParentServesNoChildRows` |
| 2 | The old leader serves reads after a merge | `TestMergedPartitionServesNoReads` |
| 3 | A child's snapshot meets its unsplit parent | `TestChildSnapshotsWaitForTheParent`, `TestParentSnapshotPrecedesTheChildren` |
| 4 | A late split overwrites the child's vote | `TestReplayedSplitKeepsTheChildsVote`. A child cannot vote before its split here, so the test replays the split after a power loss. |
| 5 | A slow split meets the removal of its child | `TestSlowSplitMeetsRemovalOfItsChild` |
| 6 | A merge overlaps a snapshot or a membership change | `TestReshapingWithOneReplicaAlwaysBehind` |
| 7 | A background deletion removes live rows | `TestDeletionSparesReturningReplica` holds the deletion at a failpoint; `TestReplicaReturnsDuringSlowDeletion` |
| 8 | The coordinator dies between steps | `TestMergeEndsWhenItsCoordinatorDiesAtEachStep`; `Test{Split,Move,Merge}SurvivesFailoverAtEachStep` in `internal/control/controller` |
| 9 | A split waits for a slow disk | `TestSplitOnSaturatedDisksFailsNoWrite`, `TestSplitOnSlowDisksFailsNoWrite`; on processes, see below |
| 10 | Moves lose inserts | `TestConstantMovesFailNoWrite`; with crashes and cuts, `TestRandomFaults` |
| 11 | The copy overwrites a newer change | `TestChangesDuringCopyReachTheNewReplica` |
| 12 | The cutover trusts a lagging source | `TestCopyFromLaggingSourceMissesNoWrite` |
| 13 | Snapshots repeat under writes | `TestLongCopyNeedsOneSnapshot` |
| 14 | A crawling snapshot pins the log | `TestCrawlingMoveIsDroppedWithinBoundedResources`: disk, heap and a real controller; `TestCrawlingCopyPinsBoundedLog` |
| 15 | An old snapshot discards newer entries | `TestOldSnapshotRequestDiscardsNoEntries` |
| 16 | A hot split waits behind rebalancing | `TestSaleDuringRebalanceIsNotDelayed`, with real controllers and stores; the same against a model in `internal/control/placement` |
| 17 | A retry is applied again after a split, merge or move | `TestRetryAcrossReshapingReturnsFirstResult` |
| 18 | A write of unknown outcome is resent or called retryable | `TestAmbiguousWriteIsNeverReportedAsRetryable` in `internal/kv/kvclient`; chaos `drop-replies` and `kill-routers`, with a real driver |
| 19 | A late lookup replaces a newer route | `TestGenerationOfKeyNeverFalls` in `internal/kv/partitionmap` |
| 20 | A router misses the end of a cutover | `TestConstantMovesFailNoWrite`, whose router gets no updates and has no controller |
| 21 | All nodes ask for metadata at once | `TestRoutersRestartDuringControllerOutage`: 1,200 routers, 256 partitions; at full size, see below |
| 22 | A deposed leader answers reads | `TestDeposedLeaderServesNoReads` |
| 23 | Old confirmations follow a pause | `TestOldConfirmationsConfirmNoNewRead` |
| 24 | Acknowledgement before sync; damaged files | `TestPowerLossOnAllReplicasKeepsAcknowledgedWrites`, `TestLogKeepsUnflushedWrites`, `TestDamagedReplicaIsPushedToLead` |
| 25 | A disk forgets what it acknowledged | `Test{RolledBack,Empty,Cloned}DiskServesNothing`, `TestEmptyNodeAtAPeersAddressEndsNoWait` |
| 26 | Idle groups sleep through a failure | `TestIdleGroupsFailOver`: 2,048 groups; `TestStoreWithIdleGroupsFailsAtThePeak` in `test/sale`: 8,000, on processes |
| 27 | Noise causes endless moves | `TestNoiseAndTogglingSaleDieDown` in `internal/control/placement` |
| 28 | Moving data away frees no space | `TestMoveFreesDiskSpace`; `TestFullStoreIsRelievedAndReceivesNothing` in `internal/control/placement` |
| 29-32 | A value is routed by its spelling | `TestSpellingsOfOneKey` in `internal/data/rowcodec`; `internal/sql/sqlengine/testdata/routing.txt` |

## Figures

| # | In simulated time, seed 1 | On processes |
|---|---|---|
| 9 | 128 clients on disks of 1 MiB/s; the longest write took 0.60 s. | See below. |
| 14 | 21 MB were written in 3 minutes. A store had at most 1.1 MB on disk, and the heap of all nodes grew by 5 MB, mostly caches. | |
| 16 | The seller was split after 0.63 s and spread after 0.75 s; on a quiet cluster after 0.47 s and 0.55 s. | |
| 21 | All routers served 1.0 s after the cut healed, after 4 requests to the controllers each. No warm write took 50 ms. | See scale-f897b38.md. |
| 26 | All groups had leaders after 0.92 s. Writes elsewhere had a p99 of 11 ms. | See docs/guarantees.md. |

Row 9 on processes: three stores shared one disk capped at 40 MiB/s, on a virtual machine of 8 cores, with rows of 1 KB. Three
sellers were split 16 ways, 8 s apart. No request failed, and no answer was wrong.

| Requests/s | Disk MiB/s | Longest request in the second of each split | Longest of the run |
|---|---|---|---|
| 2,000 | 25 to 40 | 0.23, 0.16, 0.05 s | 1.7 s, before the first split |
| 2,600 | 30 to 40, at the cap in the last 25 s | 0.07, 0.19, 0.82 s | 4.6 s, 16 s after the last split |

The second rate is more than the disk sustains, so the generator's queue grew, with or without a split: its first seconds, before
any split, took 3.6 s. Latency counts from the scheduled time.

## What the complete tests found

- **Row 16 was a real fault,** which the model could not show. When the seller's partition was itself being rebalanced, its pieces
  inherited the cancelled move's learners. Their copies were queued as routine before the urgent move began, and stayed behind the
  rebalance: 3 seeds of 6 took 1.7 to 5.5 s, against 0.5 s on a quiet cluster. A first version of the test counted only leaders, passed, and also
  passed with urgent copies disabled; that is how I noticed. An urgent request now takes a copy out of the queue, which alone still
  failed 8 seeds of 24, by up to 16 s, and out of its wait for bandwidth, after which none failed. Later, one seed of 10 lost
  300 ms waiting to copy from an inherited learner that had been removed. With that fixed, the spread took at most 0.2 s longer than on
  a quiet cluster in 48 seeds.
- **The test of the catch-up throttle caught a regression within minutes.** A new wait for the learner to settle ended the throttle
  first, so a slow learner never finished. A throttled disk could not drive this test: the learner reported a stalled log, counted as
  dead, and the throttle never started. The test therefore rewrites the learner's reports of its applied index. It also showed that raising the limit
  whenever the lag shrinks kept pushing a nearly finished learner back, once for over two minutes. The limit now stays near the end.
  Far from the end it still cycled, and undid most of each gain. The test failed once in 22 seeds; 90 further seeds passed, but their moves took up to
  108 s of the 120 s allowed, which is the likely cause. The limit now also stays while the writes take 60% to 86% of the learner's rate: at most 74 s in 70 seeds.
  Aiming at 75% in every period was rejected unmeasured, because it would lower the limit while the lag shrinks.
- **The old test of a resumed copy** counted requests for a snapshot, of which a follower that has not applied the new membership
  refuses one. That is the likely cause of its one failure in 48. It now counts sessions, and fails without the log retention.
