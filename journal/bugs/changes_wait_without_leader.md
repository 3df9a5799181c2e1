# DDL, `restore` and `check` waited without end for a leader

**Found by** two models that did not write the code. One kept two of three controllers' disks at zero free bytes and alternated `CREATE` and `DROP DATABASE`.
The other noticed a `restore` that still ran 33 minutes after its cluster had gone.

**Symptom.** Statement 189 got no answer in 100 s, and no controller led. With real processes that were killed during the command:

| Killed | During | Before | Now |
|---|---|---|---|
| All nodes | The restore's `CREATE TABLE` | Running after 170 s, silent | Fails after 15 s |
| The controllers | Its load | Running after 170 s, silent since the last row | Fails 15 s after the last row |
| The stores | Its `CREATE TABLE` | Running after 170 s, silent | Waits, and names the stores every 5 s |
| All nodes | Its load or verification | Fails after about 2 minutes | Unchanged |
| All nodes | `check` | Running after 170 s, silent | Fails |

**Cause.** `callLeader` retries until its context ends, and these callers have no deadline, because their work can rightly take hours.

**Fix.** The timeout is on the leader's answer, not on the work: a leader answers every 4 s that a job is still running. A change of the schema, the partitions or the privileges
ends after 30 s without an answer, as 1180, and its job is unaffected. Commands set `--timeout` on their client, so it covers every call. `check` aborts on the first such error,
since each partition would wait again. A controller that joins, a router that starts and `events --follow` keep waiting.

**Cost.** A long `ALTER TABLE` used to outlast any outage of the controllers, and its client now gets 1180. `restore` and `check` need a larger `--timeout` for an outage of over 15 s.

The loss of the leader itself is [another bug](full_controllers_lose_leader.md).

**Tests.** In `controller`: `TestChangesEndWithoutALeader`, `TestRestoreEndsWithoutALeader`, `TestCheckEndsWithoutALeader`, `TestRestoreNamesTheStoresThatItWaitsFor`,
`TestSchemaChangeOutlastsTheLeaderTimeoutWhileALeaderAnswers`.
