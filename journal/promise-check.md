# The promise check

The [latest check](#the-final-check-of-cluster-version-4) is at the end.

A model that wrote none of the system read the changes since `a6a5007`, recorded what clients sent and received under faults, and checked
those records. It then wrote the two fixes below, so it is not independent of those. The final round ran on `0dad6f0`, and two shorter runs
followed the one later product change, `41ad481`.

## Promises and their checks

| Promise | Check on the recorded history | Result |
|---|---|---|
| An acknowledged write is saved | Each acknowledged order, update, booking and table is in the final scan | Held |
| Reads of one row are linearizable | No read is below what was acknowledged or read before it; Porcupine on 16 rows | Held |
| Each row is in one partition | Scans return each row once; a second insert of a key is refused; `hotsplit check` | Held |
| Related rows stay together | Each order has exactly its items; both tables have the same partitions | Held |
| A cutover or one failure delays a request by at most 2 s | `--max-delay`, in the runs marked "delay" | Held |
| An old or empty disk catches up first | The first two rows, under `rollback-*`, `empty-*`, `clone-store` and the long outages | Held |
| A refused write is not applied; none is applied twice | Versions lie between the acknowledged and the possible updates | Held |
| Transactions are strictly serializable | No cycle of dependencies and real-time order; constant total | Held |
| A small autocommit query is a snapshot | A constant total by scan, index, key list, union and join | Held |
| A list of the newest rows lacks only rows that entered meanwhile | Rows are inserted, updated and deleted in pairs; lists of 1 to 40 rows | **Failed** in round 1; fixed |
| A generated `AUTO_INCREMENT` value is new | Explicit values just ahead of another router's; no value is generated twice or after its explicit insert | **Failed** in a written test; fixed |
| A backup is one instant | Restored copies have the total, whole pairs, every earlier write and a prefix of one client's inserts into two tables | Held |
| A rolling upgrade from `a6a5007` fails no request | The same checks while controllers, stores and routers are replaced in turn | Held; a router's clients reconnect |
| The cluster recovers unattended | All replicas and controller votes are back after each fault | Held, except once after two overlapping faults |

Three programs were written for this check and not kept:

- A second checker of each saved chaos history, which shares no code with `internal/tool/history`. It agreed on every run, and found four defects
  planted in a trial history.
- Extra clients with their own checks, for duplicate inserts, queries, lists, explicit `AUTO_INCREMENT` values and backups. They back up every
  6 s, and afterwards restore the five backups that took longest.
- A script for outages that outlast the dead timeout, under `chaos load --string-keys --text --multi-statement`. Controllers are demoted, a
  remaining one restarts with its own or an old disk, and they return. A store starts empty, and then returns to its own disk or a peer restarts.

Not covered: power loss and clock skew (only the simulation has them), lease reads, TLS, full disks, the latency gates, faults during the
upgrade, and explicit `AUTO_INCREMENT` values while a router of `a6a5007` still runs.

## Runs

Each ran for 2 to 5 minutes on 10 or 12 CPUs of a shared machine. "Extra" marks the extra clients.

| Round, commit | Seed | Setup | Requests/s | Faults | Acknowledged sale writes | Outcome |
|---|---|---|---|---|---|---|
| 1, `a601692` | 731001 | 4 stores, 2 MiB partitions | 400 | 39 | 47,685 | Passed |
| | 731002 | 5 stores, 2 MiB partitions; extra | 300 | 32 | 29,705 | **One wrong list** |
| | 731003 | Upgrade; delay, extra | 400 | 9 restarts | 30,107 | **Two wrong lists** |
| 2, `563bcd8` with both fixes | 731004 | 3 stores, 3 routers, 2 MiB partitions; extra | 300 | 42 | 40,277 | Passed; one backup of 29 failed |
| | 731005 | Defaults; delay | 1,000 | 48 | 149,395 | Passed |
| 3, `1a90329` | 731006 | Long outages, 3 controllers; extra | 300 | 15 | 36,329 | Passed |
| | 731007 | Built with `-race`, five kinds of fault; extra | 60 | 17 | 4,438 | Passed; no race |
| Final, `0dad6f0` | 731008 | Defaults; delay | 1,000 | 51 | 149,129 | Passed |
| | 731009 | Upgrade; delay, extra | 400 | 9 restarts | 29,937 | One wrong list while both routers were still `a6a5007`; none afterwards |
| | 731010 | 5 replicas, 5 controllers, 2 MiB partitions; extra | 300 | 43 | 40,415 | Passed |
| | 731011 | Long outages, 5 controllers; extra | 300 | 12 | Not checked | **One partition needed `forget`**; the script gave up after 60 s and saved no history |
| | 731012 | The same, with `forget` allowed | 300 | 9 | 22,524 | Passed without it |
| Late fix, `41ad481` | 731013 | Defaults; delay | 1,000 | 23 | 70,205 | Passed |
| | 731014 | 4 stores, mostly controller faults; extra | 300 | 22 | 19,428 | Passed; one backup failed on a broken connection |

The backup of round 2 failed with an error during `empty-in-cut`, because the reachable replicas had no pin. Since `0ef473a` a follower pins the rows even
if it applies the hold and the release together; whether that was the cause is not known.

**731011.** A store lost its disk as a merge began. Its other voters were demoted within 1.2 s, but not that of the merge's left
partition, and a second store restarted after 4.3 s. That is the documented limit of promise 6. Restarted later, the cluster recovered with
`store forget`, and `hotsplit check` found nothing. The probable cause is that `replica.merge` stays busy in `waitForMembers` for the 5 s of
`prepareTimeout` although a member is dead, and so refuses the demotion. The pass of 731012 did not clear it. It has since been reproduced and fixed: see
`TestRepairPreemptsAMerge` and `TestRepairDoesNotWaitForAManualJob`.

## Wrong answers

| Fault | Found by | Test |
|---|---|---|
| `MAX` and `ORDER BY ... DESC LIMIT 1` were not validated. If one transaction deleted the two highest rows between the reads of their partitions, the lower one was returned, although it never was the highest. `a6a5007` has this too. | The extra clients, 3 times in about 8,000 such queries | `TestQueryValidation`, "only row of a list" |
| A router with an old catalog generated a value from a revoked block, received the new catalog, and updated the row in the same transaction. The commit carried only the new table version, so two rows got the value. | Reading | `testRevokedValueUpdatedInTransaction` |

The first was missed by reading: one row seems consistent by itself, but the absence of the rows above it is a read too. Chaos still has no
workload that deletes rows under a list, or that inserts explicit `AUTO_INCREMENT` values.

Reading found nothing in the row cache, key filter, prefetch, change log or newest-rows cache; in reads beside a commit or a membership change;
in late followers, ingests without a flush, delayed releases or copies from learners; in the recycled buffers, the poller or relayed routes;
or in the demotion of voters and the answers for a forgotten one.

## Tests that were changed

| Change | Verdict |
|---|---|
| `TestEmptyControllerRejoins` runs `forget` | Stricter on safety: it first requires that nothing is served. It no longer requires unattended recovery from a lost disk plus a restart, a promise that was withdrawn because it lost writes. |
| `TestRandomFaults` runs `forget` after 30 s | At first weaker than that withdrawal requires. Any restart in a run allowed it, which was 54 of 68 runs with a lost store disk, so it could hide a missing repair. It now needs an unavailable partition: 10 of 200 runs. The checks of the data are unchanged, and `TestWritesResumeAfterAnyStoreFailure` has empty disks and no operator. |
| A simulated router stops while it waits for the controllers | As strict. Seed 731032 at `f48fefa` failed because the harness ignored the stop. |
| Chaos attributes delays request by request | Stricter. Whole seconds had left up to 3 s before a fault unchecked. |
| `TestStoreFailsAtThePeak` gates all requests for other partitions | Stricter than 20 probed sellers. Its 2,000 connections keep stalled requests from holding up the others in the generator. |
| `TestIdleGroupsFailOver`, `TestRoutersRestartDuringControllerOutage`, `TestDeletionSparesReturningReplica` | Stricter: more groups, more routers, added limits and a failpoint. The earlier deletion test remains under another name. |
| `TestSlowLearnerThrottlesWritesUntilItCatchesUp` measures the clients' rate 1 s later | As strict. It fails without the throttle, if the throttle ends before the member has settled, and if it never ends. |
| `TestCrawlingMoveIsDroppedWithinBoundedResources` has one controller | As strict for the stores. This check missed that `1e7a30f` had raised its heap limit from 4 to 8 MiB; see below. |
| The `AUTO_INCREMENT` tests use the value after it is generated | As strict. The earlier order now revokes the block, and no longer conflicts. |

## The changes since `cb24ed3`

Another model, which wrote no product code, checked these changes and the two fixes above.

| Fault | Found by | Test |
|---|---|---|
| **Two old disks of five lost an acknowledged write** while the third store that had it was down. `cb24ed3` has this too. See [old disks](old-disks.md#two-old-disks-of-five). | Reading, then a test on five stores. The simulation and chaos damaged one store at a time. | `TestTwoRolledBackDisksOfFiveServeNothing` |
| One full store of three kept leading, and refused a third of all writes for 29 s, until its log could not grow either. The planner then tried to move a leader back to it. With the fix, 29 writes failed, all in one second. | The first run of real processes on a full file system, a tmpfs for each store | `TestFullStoreLeadsOnlyIfAllVotersAreFull` |

| Reviewed | Planted defect | Verdict |
|---|---|---|
| The crawling move's heap limit of 8 MiB | The leader retains all its entries; a tenth of them | Weaker: it failed at 38 MB but passed at 6.8 MB. The limit is 4 MiB again; seeds 1 to 8 grow by 3.3 to 3.8 MB. |
| `TestOverloadedSellerStarvesNoOther` no longer expects refusals | No admission limit for a partition | As strict only together with `TestSustainedOverloadIsRefusedEarly`, which fails. |
| The list of one row; the row with two table versions | Each fix reverted | Correct, and each test fails without its fix. |
| A long scan reopens its iterator | A skipped key; no reopening; reopening on the live database; a plain Pebble snapshot, which an excise empties | Correct. Checksums, copies and split keys read a snapshot that survives an excise, and backups do not use this scan. The key filter reads the live database, and gets later keys from the applier. The new `TestSlowScan*` tests catch all four. |

Reading found nothing in statements that wait without a goroutine, in the withdrawal of unsent requests, in the store's use of its admission queues,
in the index of a partition's last change, or in the new count of recovery reports.

| Commit | Seed | Setup | Faults | Operations | Outcome |
|---|---|---|---|---|---|
| `96adb5f` | 842001 | Defaults; delay | 24 | 328,601 | Passed |
| | 842003 | 4 stores, 2 MiB partitions | 20 | 97,504 | Passed |
| | 842004 | 3 stores; lost replies, old disks in cuts, overlapping faults | 12 | 71,781 | Passed |
| | 842005 | 5 replicas | 17 | 95,284 | Passed |
| `1f8237b` | 842010 | 12 separate machines: power losses of a store, a zone, all stores and all nodes; two-way and one-way cuts; a pause | 11 | 657,682 | Passed |
| `e5789d1` | 842020 | Built with `-race` | 15 | 39,168 | Passed; no race |
| | 842021 | TLS, text protocol, string keys; routers built with `-race`; stores killed and paused | 8 | 60,900 | Passed; no race |
| `ef915a1` | 842025 | Defaults; delay | 25 | 332,314 | Passed |
| | 842026 | Built with `-race` | 6 | 37,475 | Passed; no race. One restart took 60 s to recover, until the load ended |
| | 842027 | 4 stores, 2 MiB partitions | 17 | 98,323 | Passed |
| | 842028 | As 842004 | 11 | 75,099 | Passed |
| | 842029 | 5 replicas, 5 controllers | 18 | 99,379 | No wrong answer; **two cuts of one store delayed requests by 3.8 and 5.9 s** |

**The delays of 842029 are probably a lack of CPU time.** Seven more runs of that setup, on 16 CPUs shared with other work, had no wrong answer. Two that ran
one at a time kept all 13 cuts of one store within 1.02 s. Of five that ran three at a time, four missed the 2 s, by up to 3.5 s. Most of their timeouts came
in the same seconds in separate clusters, and stores that were not cut off also lost each other. On 16 idle CPUs, 13 cuts stayed within 1.01 s.

These had been tested only in one process or against a model. Each ran once on real processes, at `cb24ed3`, and ended with a clean `hotsplit check`.

| Run | Result |
|---|---|
| All three controllers replaced, then the replication factor changed from 3 to 5 and back, under `chaos load` | No request of the sale failed. |
| A 16-way pre-split, 200 s without load, and its sale | 29 partitions throughout, and the initial 12 again within 120 s after the sale. |
| A sale that toggles every 20 s for 400 s | One split and no merge. |
| All three stores' disks filled to the last byte for 35 s | Error 1021 for writes, while reads continued; writes resumed once space was freed. |
| `strace` fails each store's syncs with `EIO` | Error 1180. The stores exited, and served again after a restart. |

**A healthy voter fell about 7 GB behind** while one partition was loaded with 10 GB at 110 MB/s on separate machines, judging by the log that its peers
kept. It caught up 50 s after the load. Two shorter loads with a store killed at their end did not reproduce the lag, so neither its cause nor the outage
that it would allow was measured. Promise 5 now states this limit.

One way to fall behind is a slow applier, because a follower acknowledges entries before it applies them. With a blocked applier and the leader stopped, that
follower won the election and no write succeeded for 60 s (`TestFailoverDoesNotWaitForASlowApplier`). A new leader with a backlog now hands over to a voter that has none.
Throttling writes to the slowest voter would bound the lag too, but would let one slow disk slow every partition on it, so it was not built.

## A second reading

Another model read the changes to the router, the store client, admission, the transport and the store up to `a58b3e2`. It found no wrong
answer and no lost or doubled write.

**Suspended statements** had no fault test of their own, since the simulation has no poller. `TestSuspendedStatementsUnderFaults` pipelines
commands on 32 connections, half with TLS, through disconnects, `KILL`, resets, a drain, `REVOKE`, added columns and paused stores. It passed
27 runs on a `-race` binary without a report. It fails if a statement's buffer is returned early, or if grants outlive a revocation. At first it
passed when a resent write got a new id: a paused leader rarely has applied the first attempt. Pausing both followers makes it fail in 24 of 24 runs.

**Rolling upgrades from `cb24ed3`** ran four times on five stores at 2,000 requests/s, once with the routers first. Each had 226 to 262 requested
splits, merges and moves while the nodes were being replaced. No request of the benchmark failed, all of its 185,000 operations a run were right, and so were
13,592 sums over accounts during transfers. An old leader reports its applied index as the partition's version and a new one its last
change. Both name a log index with the current rows, so equal versions still mean equal rows.

| Defect | Found by | Test |
|---|---|---|
| A restarted controller that had been demoted was ready by its old descriptor, before it voted again | A controller test that failed 5 times in 150 | `TestDemotedControllerIsReadyOnlyAfterItsPromotion` |
| `hotsplit status` listed all new pieces of a split as unavailable until their first report | The README's example | `TestPiecesOfASplitAreAvailableBeforeTheirFirstReport` |

## The final check of the changes since `cb24ed3`

A further model, which wrote no product code, repeated the check. It found no wrong answer and no lost or doubled write.

| Commit | Seed | Setup | Faults | Operations | Outcome |
|---|---|---|---|---|---|
| `bf816ef` | 953001 | Defaults; delay | 23 | 329,582 | Passed |
| | 953002 | Built with `-race` | 15 | 35,388 | Passed; no race |
| | 953003 | 4 stores, 2 MiB partitions | 20 | 96,977 | Passed |
| | 953004 | As 842004 | 12 | 79,162 | Passed |
| | 953005 | 5 replicas, 5 controllers | 19 | 92,116 | Passed |
| | 953006 | The same on 16 CPUs of its own, only cuts of one store; delay | 18 | 87,903 | Passed; the longest request took 1.21 s |
| | 953010 | 12 separate machines, as 842010 | 11 | 666,683 | Passed |
| `5b01838` | 953021 | Defaults; delay | 26 | 323,013 | Passed |
| | 953022 | Built with `-race` | 13 | 35,026 | Passed; no race |
| | 953023 | 4 stores, 2 MiB partitions | 20 | 98,501 | Passed |
| | 953024 | As 842004 | 12 | 78,266 | Passed |
| | 953025 | 5 replicas, 5 controllers | 21 | 96,960 | Passed |
| `12de930` | 964001 | Defaults; delay | 24 | 333,877 | Passed |
| | 964002 | Built with `-race` | 14 | 39,658 | Passed; no race |
| | 964003 | 4 stores, 2 MiB partitions | 20 | 97,893 | Passed |
| | 964004 | As 842004 | 12 | 76,859 | Passed |
| | 964005 | 5 replicas, 5 controllers | 19 | 97,179 | Passed |

| Late change | Verdict |
|---|---|
| `7338d42`: the child of a removed parent votes without recovery | Reading found no gap. `TestChildOfARemovedParentRestoresQuorum` fails without it, and `TestChildOfARolledBackParentRecovers` gets a stale read without its `MustChildRecover` condition. |
| `5b01838`: the simulation's `ResetConnections` discards a killed host's frames | As strict. The sweep's power loss always meant to discard them, no limit changed, and cuts still deliver late frames. |
| `c304517`: a follower forgets a dead leader that its descriptor does not name | Reading found no safety gap: the term, vote and log are unchanged, and votes still pass the recovery and lease checks. `TestFollowerThatMissedAMoveForgetsItsDeadLeader` fails without it. |

The first two of the following checks used a client and a checker that share no code with the project, and were not kept. All ran at `bf816ef`.

**Lists of a split seller.** Three sellers started with 16, 8 and 3 pieces on five stores. 38 writers inserted rows, and updated and deleted their newest
singly and in pairs. 12 readers listed the newest 1 to 50 rows by key and by index. Each list had to match one instant that agrees with real time and with each
writer's order, and could lack only rows whose insert was not acknowledged before it began. Each run of 75 s killed every store once.

| Run | Lists | Writes | Splits, merges, moves | Wrong lists | Longest list |
|---|---|---|---|---|---|
| On busy CPUs | 8,364 | 39,484 | 81, 82, 132 | 0 | 0.81 s |
| Three of the stores paused for 3 s before their kill | 24,945 | 86,729 | 99, 109, 153 | 0 | 1.03 s |
| Planted defect: no validation from a list's third attempt on | 21,608 | | | 619 | |

No list or write failed in the first two. The third shows that the load reaches the further retries.

**Sustained overload.** 8,000 connections wrote rows of 1.5 KB for one unsplit seller for 15 s, without retries, and 200 others wrote for sellers in other
partitions. Three stores had one CPU each. The table omits the first 3 s.

| Writes | A second | p50 / p99 / longest |
|---|---|---|
| The hot seller's, served | 19,000 | 89 / 189 / 249 ms |
| The hot seller's, refused with 1213 | 53,800 | 33 / 111 / 193 ms |
| On the hot partition and another one: served; refused | 430; 1,050 | 129 / 247 / 313 ms; 78 / 188 / 251 ms |
| Other sellers', all served | 1,830 | 49 / 149 / 251 ms |

There was no other error. The final scan had none of the 242,253 rows of refused inserts, and each of the other 104,747 rows counted exactly its acknowledged writes.

**A store killed at the peak.** `TestStoreFailsAtThePeak` passed, while other work used the machine's other 16 CPUs. Writes to the dead store's partitions took
at most 0.63 s, and the others had a p99 of 19 ms for writes and 7.9 ms for point reads. With the dead store's partitions included, the hot seller's
point-read p99 in the worst window was 18 ms. With 8,000 idle partitions these figures were 0.57 s, 12 ms, 6.6 ms and 14 ms.
Three earlier runs of each, on 20 CPUs, had longest writes of 0.59 to 1.03 s, and a p99 elsewhere of 7 to 16 ms for writes and 2.9 to 5.4 ms for point reads.

## From the previous check

| Fault | Found by | Test |
|---|---|---|
| A leader that was cut off while its partition moved still counted its old members as live, and refused every pre-vote. The partition never recovered. | Chaos, seed 910117 at `61aec52` | `TestLeaderThatMissedAMoveGrantsItsVote` |
| Writes got 1180 when a store returned with an old disk during a merge; see failover.md | Chaos, seed 32 at `61aec52` | `TestWritesResumeAfterAnyStoreFailure` |
| A child's log was dropped after ten minutes of an outage, which lost acknowledged writes | Reading | `TestChildLogOutlastsLongOutage` |
| A missed merge and split at one key kept a store from ever receiving the child | Reading | `TestMissedMergeAndSplitAtTheSameKey` |
| A snapshot made a store that had not restarted wait for a dead peer | Reading | `TestSnapshotRestoresQuorumWhileAPeerIsDown` |
| DDL committed the open transaction and then answered 1213 | Reading | `TestErrorAfterImplicitCommitIsNotRetryable` |
| Malformed descriptors, snapshot headers and Raft messages crashed a store | Reading | The fuzz tests of `internal/kv/store` |

That check missed the 2 s limit in one round and met it in the next with nothing fixed. A seed does not fix the timing, so a later pass does not
clear a delay. Most of those delays were the generator's backlog after an outage, on CPUs that were 80 to 95% busy.

## After the last fix

None of the runs at 12de930 takes a disk back to the cluster's first moments, which is what [seed 604403](simulation.md) did.

By reading, c304517 leaves a liveness gap, which was not reproduced. A group remembers one sender that its descriptor does not name. If a second
replaces the leader there before that leader is declared dead, the follower may still ignore pre-votes. That was [shown and fixed later](bugs/follower_forgets_unknown_leader.md).

## The changes since `f897b38`

A model that wrote no product code checked these with a launcher, a proxy, clients and a checker that share no code with the project, and were not kept.

### Method

About 100 clients record each operation. Every row carries the id of its writer, and every write records the version that it replaces, so the
final scan gives each row's chain of versions and the outcome of each 1180. The checker joins the chains, the reads, the rows that a query did
not return, and real time in one graph, which must have no cycle. Splits, merges, moves, backups and the rebuild of a global index repeat throughout most runs.

| Promise | Clients and check |
|---|---|
| Acknowledged writes are saved; refused ones are not applied; none twice or in part | All writes against the chains |
| Single reads are linearizable, also in one round trip | Point reads, with routers' packets delayed so that they ask a follower themselves; a paused leader resumes beside one router |
| Each row is in one partition | Scans; inserts of existing keys; `hotsplit check` |
| Transactions are strictly serializable, whatever locks are lost | Plain, shared, exclusive and pipelined reads before writes; bookings after an empty range; read-only transactions |
| Stock is exact | Decrements until sold out, and transfers by two increments, against their ledgers; no false "sold out" |
| A query or list shows one instant | Lists of 1 to 120 rows by key, index and filter, and later pages, while the newest rows change singly and in pairs |
| A global index agrees with its table, and is unique | 24 rows compete for 40 values; reads by index are in the graph |
| A backup is one instant | Three backups of a run are restored, and enter the graph as reads |
| An old or empty disk catches up first | The same checks, with disks from seconds ago, from the start, from a sole voter and from `f897b38`, with and without the marker, also while the only other current replica is cut off |
| Two stores of three serve | A query of all partitions after a restart in an outage, and after a substitution |
| One failure delays a request by at most 2 s | The longest read, write and list during each fault, judged only on quiet CPUs |

Not covered: power loss, clock jumps, damaged or full disks, leases, TLS, the latency gates, and whether related rows share a partition. The data was on tmpfs,
so runs marked "prefetch" used a build in which the disk always counts as active.

| Planted bug | Reported as |
|---|---|
| The router accepts any term report | 1 stale read |
| The marker accepts an older log | 732 lost writes, and more |
| A sole voter asks no witness | Updates that miss their rows; wrong stock |
| The commit does not validate locked rows | 1 lost write |
| A backfill does not validate its rows | 7 stale reads; the index differs |
| Every partition counts as newer than the process | Updates that miss their rows; duplicate keys. The simulation's tests of old disks passed, so `TestOlderPartitionRecoversAfterASnapshot` was added; it fails 4 of 4 seeds |
| A list ignores changed rows | **Nothing in two runs.** All pieces answered within a millisecond, too little for a two-phase commit. With 1% of the routers' packets delayed by up to 50 ms: 9 cycles. Later runs have such delays |

### Violations

| Violation | Cause | Fix |
|---|---|---|
| **A transaction without writes committed after it had seen half of a transfer**, without any fault | `8995c53` skips validation if all reads show one state of one partition. The first pages of an ordered scan bypassed its tracking | `a0648ce` |
| **One old disk left a partition without a leader for good**, with all nodes up, and through a restart of all | Under a substitution, the leader and the learner committed the removal of that learner, which deleted its log. The leader's disk was then rolled back, and the witness demanded a generation that no log had | `c6ce267` |
| A demoted store returned as another failed, and 10 of 40 partitions stayed unavailable | A manual merge or move during the outage dropped the learner | `6103886` |
| A replica on an old disk never caught up | Both other voters of its descriptor had since been replaced, and it asked only those | `ecb1c55` |
| Lists delay writers | By design, after 250 ms of changing rows. On quiet CPUs without faults, with 1 ms each way: 4 holds in 3,015 lists at about 470 writes/s, and 118 in 3,023 at about 3,500. The longest write took 0.20 s | None; a stated limit |
| On saturated stores, lists fail or exceed 2 s while writes do not | A list needs several rounds over all pieces. In steps with one fault, lists took up to 5.6 s and writes 1.8 s | None; a stated limit |

The runs found all of these. Reading found nothing in restart markers, term reports, list rounds, the caches and prefetch, batched increments, global indexes, relayed copies or backup pins.
It found two exceptions to serializability that only `sql.md` or the code stated, after error 1062 and under `SKIP LOCKED`.

### Runs

Each ran for 1 to 4 minutes on 12 CPUs, at a load average of 30 to 240 on 32. "Quiet" ones had 8 CPUs to themselves.

"Passed" means no wrong answer and a recovery without an operator. Failed writes and their delays count only autocommit writes of one order.

| Commit | Setup | Faults | Operations | Outcome |
|---|---|---|---|---|
| `3689c94` | 5 stores, 25 kinds of fault | 30 | 147,458 | Passed |
| | 3 stores; substitutions, a last survivor | 7 | Not checked | **Both violations with substitutions** |
| | Replication factor raised from 1; disks from before | 7 | 39,560 | Passed |
| | Upgrade from `f897b38` with faults between its steps | 5 and the upgrade | 61,511 | No wrong answer. One write and three lists failed during graceful restarts, on starved CPUs |
| | 8 stores on 4 CPUs; 7 steps of 700 clients on a new seller, with 28 held moves and a fault at the first hold | 7 | 184,576 | No wrong answer. Lists failed, and took up to 3.8 s, in steps in which writes took 0.94 s |
| `4fb0133` | 3 stores; substitutions, a last survivor | 6 | 53,180 | Passed |
| | Only lists and their writers; prefetch | 17 | 38,505 | Passed |
| | 2 MiB partitions; prefetch | 22 | 78,759 | Passed |
| | 5 replicas | 13 | 34,451 | Passed. In an earlier run the checker's proxy stalled |
| `0fe4d9d` | One fault at a time; quiet | 22 | 185,608 | Passed, and no read, write or list failed. The longest took 1.02, 1.07 and 1.86 s |
| | 3 stores; substitutions, a last survivor | 14 | 87,667 | Passed |
| | 2 MiB partitions; prefetch | 17 | Not checked | **A replica never caught up** |
| | Built with `-race`, at a load average of 150 to 200 | 5 | Not checked | No recovery in 90 s, with round trips of 2 to 6 s. A normal build recovered that data within 20 s |
| | Built with `-race`; prefetch; quiet | 12 | 21,851 | Passed; no race |
| `a5f4c01` | 10 steps with 37 held moves; prefetch | 10 | 275,575 | No wrong answer; 36 lists failed |
| | Overlapping faults, and those of routers | 33 | 101,329 | **Half of a transfer**, once; then 10 times in two runs of audits |
| | Upgrade; quiet | 5 and the upgrade | 100,816 | **The same**, twice. No read, write or list failed while controllers and stores were replaced |
| `a0648ce` | Audits and transfers | 23 | 6,247 | Passed |
| | No split seller | 20 | 68,137 | Passed |
| `d74761d` | Mostly old and empty disks, also of controllers; prefetch | | Not checked | 4 partitions needed `forget`: they were created while one store was cut off, and another then lost its disk. That was a stated limit, which `6da8b03` removed |
| | The same, with `forget` allowed in that case | 53 | 241,847 | Passed without it |
| | One fault at a time; quiet | 23 | 170,214 | Passed, and no read, write or list failed. The longest took 1.03, 1.11 and 1.71 s |
| `d0728a7` | 25 kinds of fault; 2 MiB partitions; prefetch | 32 | 73,958 | Passed |
| | 3 stores; substitutions, a last survivor | 7 | 52,621 | Passed |
| | Disks of sole voters | 6 | 28,965 | Passed |
| | 5 replicas | 14 | 31,963 | Passed |
| | Upgrade | 5 and the upgrade | 36,538 | Passed |
| | Lists; audits and transfers; no split seller | 10; 12; 9 | 20,350; 2,553; 32,963 | Passed |
| | 5 steps with 27 held moves, at a load average of 150 | 5 | 83,989 | No wrong answer. 45 lists and 39 writes failed; the longest took 4.4 and 2.4 s |
| `c96ab06` | 25 kinds of fault | 28 | 115,824 | Passed |
| | Audits and transfers | 18 | 4,561 | Passed |
| `0679c1e`, the last one checked | Old and empty disks: 5 stores; 3 stores; sole voters | 31; 17; 6 | 136,226; 101,736; 28,053 | Passed |
| | Upgrade, then disks of `f897b38` | 3 and the upgrade | 32,847 | Passed |
| | Audits and transfers | 7 | 1,889 | Passed |

Four backups in all runs failed with an error under faults. Their messages were not recorded.

### Tests that were changed

| Change | Verdict |
|---|---|
| `TestRandomFaultsDuringSubstitutions` ends with the operator's `forget` | Within the documented limit: only after a lost disk and 30 s. With `store forget` removed, 30 of 30 seeds still pass, so it hides nothing there. The test missed both violations with substitutions |
| `TestMoveEndsAlthoughTheLeaderReceivesReportsLate` reports a saturated CPU and has a limit of 15 s | Stricter. The CPU keeps the leader from handing over. With the fix reverted the moves take 85 s, and it fails |
| `TestSlowLearnerThrottlesWritesUntilItCatchesUp` has larger memtables | As strict; it fails without the throttle |
| The simulated operator acts only after a reboot; two tests of `forget` cut the power instead of killing | Stricter; as strict |
| The race run skips four bulk tests, and has ten times the timeout in `kvclient` | No loss: `f897b38` had no race run, and the default run is unchanged |
| Three SQL cases name `LOCAL` or expect `GLOBAL` | As strict; they keep testing error 1503 |
| `TestDamageToASealedTailIsReported`; the chaos proxy's socket lookup; `TestLocalFaults` runs every listed fault | Stricter; as strict; stricter |
| A simulation may take 15 minutes of real time instead of 3 | As strict; no simulated limit changed |
| `Node.Pause` waits until the process has stopped | Stricter |
| After 4 of 6,237 seeds failed, the simulated operator also acts [where a marker does not suffice](restart-marker.md#where-the-marker-does-not-suffice) | **Weaker**: the product was not fixed, and promise 6 now states those limits. Still stricter than `f897b38`, where any restart allowed `forget`. Its snapshot condition is for each store, which is wider than the limit. With markers disabled, three restart tests still fail |

Each of the first four bugs of [safety-scripts.md](safety-scripts.md), planted alone, still fails the tests named there.

## The changes since `0ed710c`

A model that wrote no product code repeated the recorded check, last on `dd53fca`. No run had a lost write or a wrong answer. The [method](#method) and its gaps
are the same, with three additions:

- Transactions read a small range and then write into it under a row lock. `hotsplit check` compares the replicas after each fault.
- From `f4e127e` on, a third of the clients are outside UTC, so they run reused plans instead of templates.
- A "forced" build reaches the rare paths. It has log segments of 128 KiB, and delays scans after their planning. From `099e651` on it also discards a quarter of the
  reads of the tables, and refuses some list rounds. Its first run opened 139 summaries, replaced 70 learners in combined changes and reverted 1,966 copies of cached keys.

| Planted bug | Reported as |
|---|---|
| A leader's hint omits failed range checks | Differing replicas after the first fault; 229 lost writes |
| A scan takes cached keys without reverting later writes | Only error 1105, for an index entry without a row; no wrong list in 20 s |

| Commit | Setup | Faults | Operations |
|---|---|---|---|
| `d7b6115` | 25 kinds of fault, without the additions; with range transactions and delayed scans | 28; 15 | 185,874; 132,745 |
| `f4e127e` | Forced: 25 kinds; 3 stores; steps in load; `-race` | 30; 8; 5; 7 | 212,306; 123,883; 175,162; 25,332 |
| | Upgrade from `f897b38` | 5 and the upgrade | 71,883 |
| `ec876fe` | One fault at a time; forced with 5 replicas; forced lists | 14; 16; 18 | 171,066; 73,792; 62,437 |
| | A store cut from the other stores: with merges and moves; without | 16; 12 | 118,184; 48,416 |
| `099e651` | Forced: 25 kinds; lists | 13; 10 | 82,693; 44,161 |
| `dd53fca` | 25 kinds | 25 | 166,395 |
| | One fault at a time. No read, write or list failed; the longest took 1.01, 1.32 and 1.18 s | 18 | 122,963 |
| | Forced: 25 kinds; 3 stores; `-race` | 14; 4; 5 | 102,019; 80,454; 18,363 |
| | Upgrade from `f897b38` | 4 and the upgrade | 77,812 |

| SQL comparison | Result |
|---|---|
| Reused plans against uncached sessions, while values, accounts, databases and settings change | No difference in 37,610 random statements, of which a fifth were errors on both sides |
| Key equalities without a filter, for 18 column types, against `0ed710c` | No difference in 3,924 queries |
| Accounts and 103 default expressions stored by `f897b38`, with old and new routers and after the upgrade | The same, except that an insert now gets 1292 from a default that truncates, `CAST(12345 AS CHAR(2))` |
| 121 edge cases of the grammar against MySQL 8.4, and 110 more against `0ed710c` | The first three findings below |

| Finding | Fix |
|---|---|
| **The new parser gave wrong results** for `ORDER BY +1` and `GROUP BY +1`, for `_binary'a' 'b'`, and for an `ORDER BY` expression after a parenthesized `SELECT` | `ec876fe` |
| It refused `TABLE t`, three type names and `ALTER INDEX`, which had worked | `ec876fe` |
| `DELETE ... LIMIT 1, 2` deleted rows, also before; MySQL refuses it | `ec876fe` |
| `hotsplit check` reports keys without a partition if a global index is dropped while it runs. `0679c1e` does too | [Later](bugs/check_reports_dropped_group.md) |
| If a store loses only its links to the other stores during merges and moves, lists in progress get 1213 after 1.9 s: 22 in 16 cuts, and 24 in 13 at `0679c1e` | None; promise 5 excludes such cuts |

Reading found nothing in skipped range checks, copied key runs, read queues, repeated large reads, learner changes, segment summaries, plan guards or the account codec.

| Changed test | Verdict |
|---|---|
| Chaos records its requests in chunks | As strict: the same requests and limits |
| Two more exclusions of the value sweep | Justified: MySQL contradicts itself in both, and hotsplit gives the consistent result |
| `EXPLAIN` no longer shows a filter for key equalities, and the fixture masks partition ids | As strict; the partition count is still compared |
| The differential test repeats a fifth of its statements with other values | Stricter |
| `FuzzShape` replaces `FuzzNormalizeStatement` | It has no second tokenizer to compare with. The old property, that two lexers agree, no longer applies |

Reading `8fc7735` found that [an old disk could pass as current](restart-marker.md#a-start-that-fails-between-the-log-and-the-marker) after failed starts, and a unit test confirmed it.
`ce22698` fixes that with the checking model's own patch. Recorded runs with restarts and old disks had no violation: 17 faults and 134,465 operations on `8fc7735`, 12 and 109,837
on its forced build, and 12 and 96,017 on the code of `ce22698`. None of them injects a start that fails between the log and the marker.

## Cluster version 4

A model that wrote none of these mechanisms recorded the clients of 11 or 12 real processes on 4 shared CPUs, from `e30f32a7` to `aa6d6fcd`. Manual splits, merges and moves
ran throughout, and the four new workloads also add and drop columns and indexes. It found no lost write and no wrong answer. It wrote the fix and the test change below, so it is not independent of those.

| Promise | Check on the record | Largest run |
|---|---|---|
| Promises 1 to 3 and 6, the error contract, serializability | List-append cycles; a search for a serial order of an SQL model; scans; restored backups; `hotsplit check` | 31,512 transactions |
| One failed store only delays a request | The longest statement under single faults was 1.07 s | 31,988 statements |
| Snapshot and `READ ONLY` transactions, `AS OF` | Each writer's rows have one version, which never changes within a view. Every write that ended before the view, or before a visible write began, is in it | 5,987 views of 37,315 writes |
| Table locks and parallel dumps | The same for a lock's reads and its workers' snapshots. No write is acknowledged under an intact lock, and conflicting locks do not overlap | 133 intact and 72 broken locks |
| Ascending `AUTO_INCREMENT` | Each value is above all values and `AUTO_INCREMENT = n` acknowledged before, also beside switches of `AUTO_ID_CACHE` | 27,560 values |
| `ON UPDATE` order | Seven forms of increments; the time never falls as the count rises | 29,245 reads |

The faults were kills, pauses, cuts, and old and empty disks of each role. New ones were an old disk from before or after another store's demotion while a third is isolated,
`store forget --partial` with the later return of both missing stores, reboots and cuts of a zone, and the rolling upgrade from `eff73624` with stores killed in between.
Single scripts covered `store forget --force` of a counter's partition, a restore of the counters, a router that misses `TRUNCATE`, `DROP` and `RENAME`, and 60 endless statements beside
scans, a bulk update and an index build. Those took up to 6.6 times as long, and none starved.

Not covered: power loss, clock skew, full disks, the scheduling classes under faults, and `forget --force` under load. Most `READ ONLY` transactions of six random queries ended in 1213, so their views are short.

| Finding | Outcome |
|---|---|
| [Frequent snapshots split partitions without end](bugs/snapshots_split_partitions_without_end.md). No history showed it; a printed topology did | Fixed |
| An explicit value whose insert gets 1062 still raises the counter, which nothing can lower. The counter must rise before the write, so the fix needs an `ALTER TABLE` that lowers it | Fixed later without that; see [auto-increment.md](auto-increment.md#the-values-of-duplicates) |
| A `READ ONLY` transaction whose first query names no seller covers no other table group | The docs promised more, and are corrected |
| Consistent snapshots got 1213, "a table definition changed", 7 times in 5 runs that cut a router from the controllers for 33 s beside schema changes. A scripted `ALTER TABLE` after the snapshot did not cause it; the probable cause is a catalog older than the snapshot | Documented; not reproduced by a script |

Two sets of violations were the checker's. It assumed cluster version 4 at 8 s after the last router's restart, where the rise takes 15 s; and it went on reading after 1213 had ended a snapshot.

`TestLargeWriteIsSerializable/BulkUpdateInEveryRound` once counted 7 rounds instead of 4. A trace showed that each read which its hook delays is also sent to a follower, and that only scheduling puts that copy before
the next batch. Twelve repeats under load did not fail. The test now identifies a round by its number of rows, and still fails if a fifth round is allowed.

| Changed test | Verdict |
|---|---|
| The parameter sweep generates `CONVERT(... USING utf8mb3)` instead of `utf8mb4` | Weaker: with the earlier grammar, one statement of seed 1 differs from MySQL. Its comparison of `'ABC'` with `'[1, 2]'` fits the documented default collation |
| The sweep's list of differing statements became patterns | Weaker: a pattern excuses any difference in a statement that matches it, at most 1.3% of the executions. Each has an example in which MySQL contradicts itself. Fewer refusals are excused |
| `TestUpgradeWithoutAFreeByteKeepsTheOldFormat`, the conditional drop of an old promoted key | As strict, but they now expect a refusal where they were known issues |
| Tests that mixed cluster version 1 or 2 with later nodes are deleted | Such nodes are now refused. No test checks `store forget` or `REVOKE` while nodes of version 3 still run |
| `TestStoresThatAreLossyForRoutersHandOver` has more partitions and sellers; `TestStoreThatMissedATableIsReadyOnlyAfterItsPromotion` waits 2 s before the restart | The same limits, on an easier workload or timing, which sets up their preconditions |
| The tests of `AUTO_INCREMENT` blocks set `AUTO_ID_CACHE`; the others | As strict, or stricter |

## The tests that changed since `eff73624`

Another model, which wrote none of these changes, read the removed lines of the fault tests and the history of the tests below.

| Changed test | Verdict |
|---|---|
| `TestOverloadedSellerStarvesNoOther` has larger memtables | **Weaker**: with the default ones, `TestPausesOfAnOverloadedSellerRefuseNoWrite` accepts every refusal from the first second without a pause on, and does not check that the queue stood. The other sellers' limits are unchanged |
| `TestStoresThatAreLossyForRoutersHandOver` has 72 partitions and 1,000 sellers | **Weaker**: it no longer covers a lossy store that gets no requests, or the return of leaderships below a share of 10. The product does neither. The limits are unchanged |
| `TestUnreachableStoreHandsOverToVotersInTheirHoldTime` also drops relayed requests | It no longer covered a store that only relays reach. That store may keep its leaderships, and a new test requires that every write succeeds within the failover limit |
| `TestStoreThatMissedATableIsReadyOnlyAfterItsPromotion` waits 2 s | As strict: without the wait the store can really be promoted, and is then rightly ready |
| `lose-zone` ignores stores that were dead, faulty or empty before it | Stricter for the others, which are all checked instead of the first. It checks nothing about a zone with one such store left, for which nothing is promised |
| `TestShareFollowsTheRequests` allows two turns between tasks instead of 10% | It was weaker at the two lowest shares: 15 and 33%. The limit is now 1.5 turns, which is 12 and 25%; one turn is unavoidable. 60 runs passed |
| The surge tests use Poisson arrivals | They had lost the limit on the rate during a backlog, which is restored. **Weaker** on the slope, which was exact and must now be within a factor of 3; one seed is off by 2.1 |
| `TestClassesShareEqually` runs at a request share of 0.6 | As strict in relative terms. Above an eighth the classes are no longer equal, which `TestBackgroundIsLimitedOnlyBesideRequests` checks |
| `TestApplySliceGrowsWithWait` adds `freeWait` | As strict; it follows the new formula |
| `testMemoryLimit` lost four statements | As strict: they now spill, and the spill tests check their results and the disk limit |
| `TestDeployment` lowers the routers' priority only above 100 routers | As strict for the full deployment. With over 100 nodes and few routers, the stores run at a lower priority than the routers, so starved routers are not tested there |
| `TestRevocationHoldsThroughAnUpgrade` stops all nodes at once | It left `REVOKE` between routers of two releases untested. `TestRollingUpgradeUnderLoad` now checks both directions |
| `TestLongCopyNeedsOneSnapshot` counts granted snapshots; three known issues became ordinary tests; the crawling move records no commits | Stricter; stricter; as strict |

## Snapshots, the archive, batches and imports

That model then recorded clients under faults, splits, merges, moves and schema changes, on 4 shared CPUs, and scripted the cases in which two features meet.
It wrote the fixes below, so it is not independent of those.

| Promise | Check on the record | Largest run |
|---|---|---|
| A snapshot and its imports on all routers are one state; `AS OF` is that of its time | Each joins the list-append history as one transaction | 205 imports and 1,818 `AS OF` queries under 20 faults |
| The feed has each transaction once, whole and in order | Its replay equals the tables; each old image equals the replayed row | 5,303 transactions under 19 faults of the S3 server: killed, paused, full, lost responses, cut downloads, and failed uploads that arrive later |
| A restore is the state of its time | Each joins the history as a read of all keys | 4 in that run |
| Foreign keys leave no orphan | Joins during the run, and the final rows | 1,050 children and 101 deletes of parents |
| `BATCH` changes a row once, and counts truly | Each statement appends its number | 174 complete and 57 interrupted statements under 25 faults |
| An import equals its source | All rows, on MySQL and MariaDB, with writes throughout | 4 imports of 440,000 rows, which resumed 159 times beside killed stores |

No record had a lost write or a wrong answer. The scripts and reading found these:

| Finding | Outcome |
|---|---|
| [`BATCH` ignored temporary tables](bugs/batch_ignores_temporary_tables.md), and could delete other rows; it repeated `RAND(1)` and ignored `--spill-limit` | Fixed |
| [`AS OF` missed writes for 10 s after a small clock step](bugs/as_of_repeated_time_misses_writes.md) | Fixed, except for the repeated times |
| `KILL QUERY` gave a paced `BATCH` error 1105 | Fixed |
| An import applied DDL without its session's `sql_mode`, character set and time zone, and ignored a statement in a MariaDB comment. It also applied foreign keys that the source ignores or whose parent is not imported, and confused names that differ in case. Each silently left other rows than the source's | Fixed by its author; 91 scripted cases on both servers found 10 such causes, and a repeat of those cases none |
| `import --verify` missed a difference in the seventh digit of a `FLOAT` | Fixed |
| A dump fails while a table of its database is being restored | Kept; see [bulk-load.md](bulk-load.md). All three dump programs exit with an error that names the cause |

These scripts found nothing: an imported snapshot across splits, moves, merges, the loss of all store processes, five kinds of DDL and its expiry; 361 random `BATCH` conditions and joins against `SELECT`;
foreign keys added or dropped during a batched load; kills of an importer inside a transaction above the size limit; and a full backup and the feed during a restore that is killed and repeated.

All 46 scenarios ran on `07efaf4e` and on `bf5c590e`, with the rolling upgrade from `eff73624`. The first run had two violations that were the checker's: it counted a killed router's connections, and
required DDL while the controllers wait as documented. In the second, nine scenarios exceeded their limit on outages, with up to 16 s, while measurements at a higher priority took the same CPUs. At that priority all nine passed,
with outages of up to 2.8 s, whose cause is unknown; a stall of the shared disk is likely. Run side by side, single kills and pauses cost 0.5 to 1.0 s, and 0.5 to 1.3 s at `eff73624`.

Not covered: power loss, clock steps on real processes, and a copy that outlasts the log's retention, whose default exceeds this machine's writes. The simulation has all three.

## Imports, exempt duplicates and shared log writes

A third model, which wrote none of these mechanisms, read them where they meet others, and scripted those cases on 4 shared CPUs. It wrote the fixes, and each has a test that fails without it.

| Finding | Result before the fix |
|---|---|
| The source's binlog is reset between two attempts of a copy | Stale rows were published |
| `RENAME TABLE` gives a name to an equal table during the copy, as an online rebuild does | That table's earlier, incomplete rows were published |
| The account has `SELECT` on another database, and on only some tables of this one | The other tables were left out without a message |
| A dump's data file is empty, or is compressed with `xz` | Its rows were left out without a message |
| A MySQL source's address moves to a replica that has lost a transaction | Following went on with a row that the source lacks |
| A copy is dropped, and repeated at the same position | The earlier importer kept running, and the earlier cutover counted for the new copy |
| The importer stands still for 10 s, as during an index build | `--verify` reported its backlog as differences |

Kept: a transaction above the limits is applied in parts, since no application reads before the cutover, and a refusal inside one now says how many rows are applied.
A `RENAME TABLE` of several tables stops the import with a remedy. A dump that lacks a file or whole statements is imported without them; mydumper 0.10 records no counts.

| Check that found nothing | Size, one run each |
|---|---|
| Three sources and three shares that are killed, beside killed stores, drains, splits and DDL in another database. Writes move primary keys and unique values; string keys differ in case, accents and width. MySQL over TLS, and MariaDB with the archive on | 358,000 rows each, equal by SQL and by `--verify`, after 11 and 42 resumptions. No log had the password. `hotsplit check` passed for MariaDB; the other run ended before it |
| The cutover while four clients keep writing | Equal tables on both servers |
| A dump with CRLF, a byte order mark, gzip, or no final line feed; one with CR, UTF-16, zeros or a cut compressed file | The same rows; an error that names the file |
| A replaced importer's `TRUNCATE`, `DROP`, `ALTER` and `RENAME`, paused before and after its check of ownership | The successor's row stays; now a test |
| Random transactions around error 1062, beside another writer, under both isolation levels. MySQL 8.4 replays each at its commit, and only a statement that found no row before a 1062 may differ | 1,041 commits, of which 95 needed that exemption |
| 13 scenarios under random faults, among them the rolling upgrade from `eff73624`; `model`, `snapshot`, `scan` and `upgrade` again for 70 s with all nodes on one CPU | All passed |

Polling during lock handoffs needs idle CPUs, which these runs lacked, so it was only read. Like the elections' delays and a copy's retention, it changes timing alone.

| Changed test | Verdict |
|---|---|
| `TestKeyReservations` uses a real schema and row | Stricter: it adds another primary key with the same value, and a value that must pass |
| `TestOnlyTheFirstRequestForManyLocksWaits` sets `StartsBulkWrite` | **Narrower** than its known issue: a router sets that only for 16 or more keys, and over twice the held locks. The router's test checks 2 and 50 keys, and the docs state the limit |
| `TestEmptyScanBeforeInsert` | Stricter: two known issues must now commit, and four more cases must fail |
| `TestDocumentedSteps` pauses the writers before `super_read_only` | The same limit, which includes the pause, on the documented procedure. It no longer covers writes during that statement; the script above did, once |
| The four tests of `07efaf4e` | Each only adds a case or tightens a limit |
| `TestMinLogWriteIntervalDelaysOnlyDeferrableWork` | As strict: exact times for the new rule |
| The simulated load's final publication could take `faultPeriod` longer | It was weaker; the limit is restored |
| `TestDeployment` lowers running and restarted nodes by the same increment | As strict: at the default priority both get the nice values that they had |

## The final check of cluster version 4

A fourth model, which wrote none of the newest mechanisms, read and ran them. It wrote these two fixes, so it is not independent of those. No run had a lost write or a wrong answer.

| Finding, in the simulation | Outcome |
|---|---|
| A list of over 32 pieces had no second relay if one store led the pieces that select them. It got 1213 when that store stopped answering | [Fixed](wide-lists.md#the-second-relay) |
| One stalled partition used up a router's refreshes, so reads of partitions whose cached stores were all gone got 1213 | [Fixed](controller-overload.md), unless many partitions stall at once |
| A router has missed the moves of all pieces, and their old stores drop its packets. Its lists of 40 pieces get 1213 for 7 s, the first after 3.1 s | **Open**, without a test; see [wide-lists.md](wide-lists.md#the-second-relay) |

| Check on real processes that found nothing | Size, on 4 shared CPUs, shortly before the final code |
|---|---|
| Lists of 40 or more pieces, a `FOR UPDATE` counter, bulk inserts and their large results, beside splits, column and index changes, and killed and paused stores of one CPU each | 1,274 lists, 5,309 increments, 635 bulk inserts and 6 faults; two lists got 1213 |
| The same through the rolling upgrade from `eff73624` | Two runs, with 6,530 lists and 28,402 increments |
| The counter alone, so that idle CPUs allow polling, beside the same schema changes and faults | 28,933 increments; four of five stores and routers reported 1 to 5 s of polling |
| Background sorts, small groups, `%` and `DIV` against Python, beside `KILL QUERY` and disconnects; one of two routers had the race detector | 21 equal results on 90,037 rows; no race, and no memory or file stayed reserved |
| Routers that send only wide lists, while each store is paused, with and without controllers | 10 pauses; the longest list took 1.0 s |

The paged status, the priority of reads, deferred log writes and paced retries were read, and otherwise ran only as far as these loads reach them. No run saturated a link. Deferred frames were not read.

These ran on 8 CPUs beside the full test suite, once for each commit. `15c2e0d6` differs from `780fc8ee` only in when the controller records an event about an outage.

| Check | Commit | Result |
|---|---|---|
| 46 scenarios, with the rolling upgrade from `eff73624` | `dc59a351`, `780fc8ee`, `15c2e0d6` | All passed |
| `scripts/check-install.sh` | `dc59a351`, `780fc8ee` | Passed. Both demos on the first missed latency gates |
| 177 reproductions of earlier bugs | `780fc8ee` | 174 passed, two of them by a refusal with error 1235. One showed its bug, and two were not measured |

- A power loss with one missing store left 603 of 2,413 partitions unavailable until `store forget`, as documented for the default settings. With `--log-voters lazy` it left none.
- The two that were not measured mix new nodes with those of `f897b38`, which is refused now. Both passed with `eff73624` instead.
- `COUNT(*)` over 60,000 partitions passed on 8 CPUs, in 5.6 to 7.0 s. On 4 overloaded CPUs and earlier commits, three runs gave no result: the benchmark lost its connection while it created the schema twice, and ran out of time once.

By reading, `test/compatibility` covers the earlier releases. `TestReleasedData` opens the data and restores the backups of four commits up to cluster version 2. `TestUpgradeOfKilledCluster` opens the data
of versions 1 to 3, `TestBackupOfVersion3RestoresWhole` restores a backup of `eff73624`, and `TestRollingUpgradeUnderLoad` starts from it. The last three build those releases from the git history.
