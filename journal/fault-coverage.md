# Known kinds of fault and their tests

Each row is a fault that was reported against a similar system. Tests without a package are in `internal/simulation`, where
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
| 7 | A background deletion removes live rows | `TestDeletionSparesReturningReplica`. Slow syncs stretch the deletion; there is no hook that holds it. |
| 8 | The coordinator dies between steps | `TestMergeEndsWhenItsCoordinatorDiesAtEachStep`; `Test{Split,Move,Merge}SurvivesFailoverAtEachStep` in `internal/controller` |
| 9 | A split waits for a slow disk | `TestSplitOnSlowDisksFailsNoWrite`, in simulated time |
| 10 | Moves lose inserts | `TestConstantMovesFailNoWrite`; with crashes and cuts, `TestRandomFaults` |
| 11 | The copy overwrites a newer change | `TestChangesDuringCopyReachTheNewReplica` |
| 12 | The cutover trusts a lagging source | `TestCopyFromLaggingSourceMissesNoWrite` |
| 13 | Snapshots repeat under writes | `TestLongCopyNeedsOneSnapshot` |
| 14 | A crawling snapshot pins the log | `TestCrawlingCopyPinsBoundedLog`, which bounds the log files but does not measure memory; `TestStallDetector` in `internal/controller` |
| 15 | An old snapshot discards newer entries | `TestOldSnapshotRequestDiscardsNoEntries` |
| 16 | A hot split waits behind rebalancing | `TestSaleDuringRebalanceIsNotDelayed` in `internal/placement`, against a model of the cluster |
| 17 | A retry is applied again after a split, merge or move | `TestRetryAcrossReshapingReturnsFirstResult` |
| 18 | A write of unknown outcome is resent or called retryable | `TestAmbiguousWriteIsNeverReportedAsRetryable` in `internal/kvclient`; chaos `drop-replies` and `kill-routers`, with a real driver |
| 19 | A late lookup replaces a newer route | `TestGenerationOfKeyNeverFalls` in `internal/partitionmap` |
| 20 | A router misses the end of a cutover | `TestConstantMovesFailNoWrite`, whose router gets no updates and has no controller |
| 21 | All nodes ask for metadata at once | `TestRoutersRestartDuringControllerOutage`: 100 routers and 64 partitions. It checks the retries, not the capacity at full size. |
| 22 | A deposed leader answers reads | `TestDeposedLeaderServesNoReads` |
| 23 | Old confirmations follow a pause | `TestOldConfirmationsConfirmNoNewRead` |
| 24 | Acknowledgement before sync; damaged files | `TestPowerLossOnAllReplicasKeepsAcknowledgedWrites`, `TestLogKeepsUnflushedWrites`, `TestDamagedReplicaIsPushedToLead` |
| 25 | A disk forgets what it acknowledged | `Test{RolledBack,Empty,Cloned}DiskServesNothing` |
| 26 | Idle groups sleep through a failure | `TestIdleGroupsFailOver`: 1,024 groups within 2 s of simulated time. It does not measure the latency of other partitions. |
| 27 | Noise causes endless moves | `TestNoiseAndTogglingSaleDieDown` in `internal/placement` |
| 28 | Moving data away frees no space | `TestMoveFreesDiskSpace`; `TestFullStoreIsRelievedAndReceivesNothing` in `internal/placement` |
| 29-32 | A value is routed by its spelling | `TestSpellingsOfOneKey` in `internal/rowcodec`; `internal/sqlengine/testdata/routing.txt` |
