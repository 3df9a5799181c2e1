# Testing the safety rules directly

## Problem

A review planted four bugs in `internal/kv/multiraft` at once, and the default tests passed. The package had no tests, and each
bug needs an interleaving that 12 random runs do not reach.

## Decision

Recovery, read confirmation and leases are types without I/O, clocks or locks, with scripts in `testdata`. The expected output was
written before the scripts ran. Three more scripts drive one real `Node` in virtual time, because a pure type cannot show
that it is called. Subpackages would enforce the purity, but would export `member` and `Status` internals for 500 lines.

Duplicate keys moved to the store. The replication layer carries one opaque number from the leader's state machine.

| Planted bug, alone | Now in | Caught by |
|---|---|---|
| The duplicate index starts at 0 | `duplicateTracker.start` in `internal/kv/store` | `TestLaggingFollowerRefusesADuplicateAfterItsPeersRestart`, 3 of 3 seeds |
| A lease outlives the start of a transfer | `leaseState.hasLease` | `TestLease`, `TestNode/lease_transfer` |
| Either half of a joint configuration is a quorum | `hasQuorum` | `TestConfirmation`, `TestQuorumAgreesWithRaft` |
| A vote is admitted at the floor term | `recovery.admitsVote` | `TestRecovery/three_voters`, `TestRecovery/claim` |
| The replica's own pre-vote skips the lease check | `deliverResponses` | `TestNode/own_pre_vote` |
| No `StepDownOnRemoval` | `AddGroup` | `TestNode/demoted_leader` |
