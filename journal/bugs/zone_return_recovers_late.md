# A zone's return relieved the other stores late

**Found by** [the recovery test](../recovery-test.md), in 3 of 189 runs. `link/zone-return` alone failed on 5 of 15 seeds.

**Symptom.** Without the zone, the other stores' links need 105%. Requests still failed 10 s after its return, and more failed in its first seconds than before it.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each waiting promotion polled with up to 200 heartbeats a second for each store. On a saturated link their answers share a connection with the acknowledgments, and a commit took 1.5 s | A leader polls only through its ticks while a round trip exceeds a tick, or a learner needs a snapshot |
| A learner had to report within 100 ms, which the round trip alone exceeded. Promotions took up to 8 s | The allowed lag includes the round trip, up to 800 ms |
| The returned stores led nothing until the last of their copies had ended, after 6 s | While the cluster lacks capacity, they get the partitions whose replicas have caught up |
| A store with a queue kept 11 leaderships for a share of 10. Its load looks normal, since routers hold the excess | It gives its whole surplus to voters without a queue |
| Once the others were relieved, the last store with a backlog was an outlier, and handed everything to them | For 10 s it is compared with the round trip that it had shared with most peers |

| Changes | Seeds that recover |
|---|---|
| None | 10 of 15 |
| The first two | 5 of 5, of which four had failed |
| The first three | 24 of 25 |
| And the surplus, still only to voters with less load | 29 of 31 |
| All | 57 of 57 |

The sets of seeds differ, and only the last row's are all fresh. We did not run this on processes, where the test's short form had never shown it.

**Failed attempts.** Excusing a store whose *shortest* round trip had been long gave 19 of 21. We suppose that a connection on a saturated link sometimes has its turn at once.
Remembering the peers' upper median failed `TestSlowStoreHandsOverToRecoveredVoters`: with three stores, that is the faulty peer's own report.

**Cost.** For 10 s after all stores were slow, a faulty one hands over only at twice that round trip. Above a round trip of 50 ms, each step of a move can wait for a heartbeat of the ticks.
An overloaded cluster gives leaderships to a store that still has a backlog, which [once doubled the longest request](../catch-up.md), to 0.5 s.

**Tests.** `TestZoneReturnRecoversInTime`, which is the only test of the polls. `TestLearnerMayReportOneRoundTripLate` in `store`, `TestLastStoreWithABacklogKeepsLeadingUntilReliefTimeout` in `slowness`,
and in `placement`, `TestCatchingUpStoreLeadsOnlyIfTheOthersLackCapacity` and `TestStoreWithAQueueReturnsItsLastSurplusLeadership`.
