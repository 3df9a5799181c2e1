# Restoring weakened fault tests

## Problem

A model that did not write the code compared the history with the tests, and listed fourteen that had become weaker after they failed.
A weaker test hides its bug from every later change. So each got its earlier form back, or a replacement if that form demanded something wrong.

| Test | What had become weaker | Now |
|---|---|---|
| `TestOverloadedSellerStarvesNoOther` | Larger memtables | Restored |
| `TestStoresThatAreLossyForRoutersHandOver` | 72 partitions and 1,000 sellers | Load and limits restored. Its last step was wrong, and failed 8 of 10 seeds: with so few partitions a sound store may lead none. It now requires that all marks end. `TestLeadershipsReturnAfterPacketLossForRouters` has the larger load and the old last step |
| `TestStoreThatMissedATableIsReadyOnlyAfterItsPromotion` | A sleep before the restart | No sleep. The old test also failed if the store had been promoted. It now checks every 10 ms that no learner is ready |
| `TestUnreachableStoreHandsOverToVotersInTheirHoldTime` | Relayed requests were dropped | Restored; it passed 50 seeds |
| `TestShareFollowsTheRequests` | Fairness within turns instead of 10% | Both. In 2 s, 10% is less than a turn, so that limit applies to a run of 8 s |
| `TestClassesShareEqually` | 60% load instead of 40% | At 40%, background work now has an eighth by design. `TestBackgroundIsLimitedOnlyBesideRequests` checks that load with the old tolerance |
| `TestBurstsAreLongOnlyDuringAnOverload` | Deleted | It had moved: `TestSlicesAreLongOnlyDuringAnOverload` has the same assertions |
| `TestSurgeIsReportedAtItsPresentRateAndSlope` | Replaced by a test with noise, in which a third of the slope passes | Its exact rate and slope are restored beside that test, which checks the alarm |
| Chaos `lose-zone` | No check with fewer than two sound stores | The loss of one store is no zone outage by design. The fault then selects a zone that has two |
| Chaos `reboot-without-store` | It turns log-only voters on, and pauses repartitioning | Unchanged. Without those voters [no fix is possible](limits-without-a-fix.md), and a move to a voter's store suspends them |
| The wall times of `TestRandomFaults` | Unchecked after any clock jump | Always checked, within the largest errors of the clocks that were read until then |
| `TestLongCopyNeedsOneSnapshot` | It counted granted snapshots, not requests | Both limits |
| `testBatchedChangeIsKilled`; the S3 server | Any count passed; a first upload warmed the server up | The count must match the deleted rows; no warm-up |
| The sweeps; the mixed-version tests | See [value conversions](value-conversions.md) and [old cluster versions](old-cluster-versions.md) | |

## Check

A model that wrote none of these changes compared each test with its earlier form, and found the replacements as strict.
It restored one case that had gone with cluster version 3 without depending on it, `TestStatementRestart/first_read_only_query`,
and added the missing test of a client that meets a server of version 3.
