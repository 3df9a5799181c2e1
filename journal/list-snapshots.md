# Lists at an apply timestamp

## Problem

A list fixed its keys in round 1 and left out whole transactions that committed later, so it could show a transaction without an earlier one.
Lists are up to a tenth of a sale's requests, over up to 120 pieces, beside constant inserts. The fix may hold no write, and should add no round.

## Options

All were decided by reasoning.

| Option | Verdict |
|---|---|
| Watch every entering row until a round is quiet | No round is quiet in a sale, so every list would hold the writes |
| Keep the quiet round, and add the rows up to the highest timestamp shown | Each update of a listed row raises that timestamp, and the newest rows change most. The list would follow the inserts |
| Read the undo records at a commit timestamp | Writes cost half as much again while history is recorded, and the read waits for the entries in flight. Commit timestamps also precede replication: a query can see `v` without `w` although `w` has the lower one, and a list that shows `w` without `v` then fits no serial order |
| **Read the leaders' logs of changes at an apply timestamp** | Chosen. Two rounds, as before, and nothing replicated |

## Design

A leader advances its hybrid clock when it applies a write, under the lock that reads take. A read that missed the write has raised that clock, and one that saw it carries
a later one, so these timestamps agree with everything that any reader saw. While lists run, the log of changes also keeps old and new values.

The list's timestamp is its router's or relay's clock after round 1. Round 2 carries that clock, so whatever a piece applies after its answer is later, without any wait.

A two-phase commit takes effect when its primary applies it. The coordinator passes that timestamp to the resolutions.

| Case | Handling |
|---|---|
| A row was prepared at the timestamp | Further rounds ask only its piece. Newer lists get a group of their own |
| It was prepared in round 1, and its timestamp is later | It may have been acknowledged before the list began, so the list takes a later timestamp, once |
| A reader resolved it, a follower applied it, or it ends a batch of increments | Only bounds are known. If they enclose the timestamp, the list takes a later one. After 250 ms it holds the writes, as before |
| A deposed leader reports a late timestamp | Pieces report the commits that they show and omit. If they disagree, the list takes a later timestamp |

## Cost

Each leader advances its clock once for each request to a partition that has a log of changes, and for each two-phase commit. An entry of that log has 10 more bytes, and the old value while lists run.
Beside two-phase commits in its range, a list waits for their resolutions up to twice.

One run each at 2,500 requests/s with 10% lists, of which half of the updates hit the first page, on 3 pieces. The three CPUs were shared on an overloaded machine, so the times show no difference:

| | Range read p50 / p99, ms | Server CPU per request, µs | Lists that were no snapshot |
|---|---|---|---|
| Before | 2.0 / 44 | 392 | 2 |
| After | 2.4 / 47 | 329 | 0 |

## What remains

Two writes that run during one list, on different stores and through different routers, with no chain of messages between them, are ordered by the stores' clocks.
If those differ by more than the second write takes, a list can show it without the first. The result is still serializable, and has every write that was acknowledged before the list began.
No design without a hold avoids that: [nothing in the cluster knows the order of such writes](consistent-queries.md#lists-without-commits-or-locks).
The earlier design needed no clock for the rows that it returned, and paid for that with the omitted ones.

That is the known issue [`list_orders_unrelated_writes_by_clocks`](bugs/list_orders_unrelated_writes_by_clocks.md).
Later changes ended [the late timestamps of deposed leaders](bugs/list_misorders_commit_of_deposed_leader.md) and [the omissions below cluster version 5](bugs/list_omits_commit_in_upgrade.md).
