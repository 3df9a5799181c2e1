# The promise check

A model that wrote none of the system read replication, the store, the state machine and the client, then ran `hotsplit chaos` and
checked the histories. It then wrote the fixes below, so it is not independent of those.

## Promises and their checks

| Promise | Check on the recorded history | Result |
|---|---|---|
| An acknowledged write is saved | Each acknowledged order, update, booking and table is in the final scan | Held |
| Reads of one row are linearizable | No read is below what was acknowledged or read before it; Porcupine on 16 rows | Held |
| Each row is in one partition | Scans return each row once; `hotsplit check` | Held |
| Related rows stay together | Each order has exactly its items; both tables have the same partitions | Held |
| A cutover or one failure delays a request by at most 2 s | `--max-delay`, during the faults that leave a quorum and a router | **Missed** in round 1, held in round 2 |
| An old or empty disk catches up first | The first two rows, under `rollback-*`, `empty-*` and `clone-store` | Held |
| A refused write is not applied; none is applied twice | Versions lie between the acknowledged and the possible updates | Held |
| Transactions are strictly serializable | No cycle of dependencies and real-time order; constant total | Held |
| The cluster recovers unattended | All replicas are back within two minutes | **Failed** in round 1; fixed |

Each saved history also went through a second checker, written for this check and not kept, which shares no code with
`internal/history`. It agreed on all six, and found three defects planted in a trial history.

Not covered by these runs: power loss and clock skew (only the simulation has them), snapshot queries, backups and the latency gates.

## Runs

Five minutes each, in parallel on 16 CPUs that were 80 to 95% busy. The rate is 1,000 requests/s unless given.

| Round, commit | Seed | Flags | Faults | Acknowledged sale writes | Outcome |
|---|---|---|---|---|---|
| 1, `61aec52` | 32 | `--stores 3 --zones 1` | 40 | 149,531 | No wrong answer; 8 delay violations |
| | 910117 | Defaults | 31 | Not checked | **One partition never recovered**; the run saved no history |
| | 910229 | `--zones 1 --replication-factor 5 --controllers 5 --rate 500` | 45 | 74,423 | Passed |
| | 910331 | `--stores 4 --zones 1 --routers 3 --max-partition-size 4MiB` | 45 | 149,044 | No wrong answer; 18 delay violations |
| 2, `ab16f5c` | 32 | As above | 43 | 149,659 | Passed |
| | 910117 | Defaults | 46 | 148,112 | Passed |
| | 910443 | `--stores 5 --zones 1 --controllers 5 --rate 500` | 50 | 74,839 | Passed |

Round 2 followed the fix for 910117. Nothing was fixed for the delays, and a seed does not fix the timing, so its passes do not
clear them. Seed 910331 was not run again.

- **910117.** A leader was cut off while its partition moved to other stores. It still counted its old members as live, because their
  stores were, and refused every pre-vote. The new leader's disk was then emptied, and nothing else could tell it of the higher term.
  A pre-vote from a higher term is now answered (`TestLeaderThatMissedAMoveGrantsItsVote`).
- **32, `rollback-store`; since fixed, see failover.md.** Nine writes got 1180 after 1.9 s. One peer noticed the kill 0.5 s after the other, the store returned
  with its old disk 1.3 s after the kill and forced more elections, and a merge was aborted just afterwards. The share of each is not
  known. 
- **The other delays; since confirmed, see failover.md.** In both runs they follow an outage of 7 to 9 s in which delays are allowed. Requests took up to 7.8 s from
  their scheduled time, but at most 1.1 s once sent, scans excepted. So the generator's backlog drained slowly, probably for lack of CPU.

## Faults found by reading

The random faults had reached none of these. Each has a test that failed before its fix.

| Fault | Test |
|---|---|
| A child's log was dropped after ten minutes of an outage, which lost acknowledged writes | `TestChildLogOutlastsLongOutage` |
| A missed merge and split at one key kept a store from ever receiving the child | `TestMissedMergeAndSplitAtTheSameKey` |
| A snapshot made a store that had not restarted wait for a dead peer | `TestSnapshotRestoresQuorumWhileAPeerIsDown` |
| DDL committed the open transaction and then answered 1213 | `TestErrorAfterImplicitCommitIsNotRetryable` |
| Malformed descriptors, snapshot headers and Raft messages crashed a store | The fuzz tests of `internal/store` |

## Tests that were changed after a failure

| Change | Verdict |
|---|---|
| A sent request gets a whole socket timeout | As strict. Latency still counts from the scheduled time, and fewer outcomes are unknown. |
| The driver's "busy buffer" counts as not sent | Stricter. The driver returns it when it takes a buffer to write, and a refused write must be absent. |
| A request in flight when a fault starts is attributed to it | Right in intent, slightly weaker. Attribution is by whole seconds, so up to 3 s before a fault that allows delays go unchecked. In round 2, seed 32, that excused one failed request listed under `cut-store`. |
| `TestStoreFailsAtThePeak` probes only partitions that the dead store did not lead | As strict as the promises, weaker than before. The 2 s limit and zero failures still cover the whole sale. The percentile gates do not hold for all ordinary sellers in that window: their read p99 was 573 ms. |
| `TestPausedRouterRecovers` inserts its rows with one statement | As strict. Same rows and assertions. |
| `TestLongCopyNeedsOneSnapshot` copies at half the rate | As strict. It had failed its own condition that the copy be long enough; the limits are unchanged. |
| A store test replaces the simulated test of a resumed copy | Narrower. It checks that the log is kept, not that the copy resumes. The old test's failure on one seed of 48 was never explained; on `ab16f5c` it passes seeds 1 to 48. |

The three weaker tests have since been replaced. Chaos attributes each request by its own times. `TestStoreFailsAtThePeak` applies the
gates to all of the sale's requests for partitions that the dead store did not lead; it has 2,000 connections, because with 160 the
stalled requests held up the others in the generator. The simulated test of a resumed copy is back, and fails without the log retention.
