# The change feed

Search indexes and warehouses need every commit once, whole and in order, from 60,000 partitions that split, merge and move.
Commit timestamps give the order. The open questions were where a change waits until it is archived, and how a reader knows that it has all of them.

## Where a change waits

The first design gave each store a sequential file, because a prototype had measured undo records at 9 µs for each order and such a file at under 1 µs.
Working out its failure cases changed the choice. The alternatives were rejected by reasoning.

| Option | Problem |
|---|---|
| A file for each store | It needs a sync before each Pebble flush, deduplication after a replay, and a proof of which store has which span and interval. Former replicas must serve their files, so a drain waits, and a salvaged or rolled-back disk needs rules of its own |
| The Raft log | It holds commands, not rows, and is truncated |
| Undo records | One key for each row, and no order by time |
| Records in the partition's metadata | A split must copy the backlog, which is gigabytes during an archive outage |
| One Pebble record for each run, under the partition's start key | Chosen |

A record is in the batch of its rows, so crashes, salvage and snapshots need no new rule. It costs one memtable insert for each run, not for each row. Its key starts with
an *anchor*, the start key of the partition that wrote it, and it belongs to whichever partition owns that key. So splits and merges rewrite nothing, and a move copies one more span.
Replicas cut their runs differently, and a replaced replica leaves its records behind, so the collector removes repeated changes instead of the stores.

## Knowing that an interval is complete

The collector reads all partitions at one timestamp, as a snapshot does: each leader raises a quorum's clocks, and waits for the transactions prepared at or below it.

| Hazard | Closure |
|---|---|
| The left partition has answered, and then absorbs a prepared commit of the right one and records it under its own anchor | The answer for the right keys names a merge above the timestamp, and the collector reads that table group again |
| Two partitions give one-phase commits the same timestamp, and a commit that joins an increment batch is recorded in two parts | A one-phase commit is identified by its partition's id, which the batch keeps |
| A leader restarts without the setting, and writes no record | Recording is replicated state. An epoch starts only when every partition has it, and a new table's definition turns it on |
| A stale store stops the recording, or deletes too much | Steps carry an epoch. A store deletes only up to a timestamp that the controller has committed |
| A paused collector reads records that were deleted meanwhile | It asks the controller after the read and before it publishes. A segment is created only if it is absent |
| A catalog change commits below a finished interval | That same call raises the controllers' clocks, and waits for the update in progress |
| A dropped table's partitions are deleted first | The controller keeps them until the feed has passed the drop |
| The whole cluster starts from disks that lack the last segment's commits | The controller saves a segment's random id before it is published, at one more commit for each segment. Comparing sequence numbers missed this, because a collector that dies before its report leaves the same difference of one |
| Those disks lack a catalog version that was archived without its segment | The collector compares an existing catalog with its own, and a difference ends the epoch |
| Only the stores start from old disks | [Disk marks](#stores-on-old-disks) |
| A consumer without any GTID resumes after a gap | Every epoch starts with an empty transaction, so a position always names its epoch |

A segment is its own manifest: a separate one would double the requests. An idle cluster writes no object, only the controller's position.
The quota is the controller's decision, not a store's, so a gap is always a new epoch and stores need no record of what they deleted.

A segment is one binlog file. Its offsets follow from encoding it, so the collector needs no MySQL code for rows, and a snapshot's position is found by encoding up to its timestamp.

## Stores on old disks

Raft tolerates a minority of old disks. After a majority, the partition silently lacks commits that consumers have, and the controllers know nothing of it. The rejected options were not built.

| Option | Problem |
|---|---|
| Each partition counts its changes, and the sum must match the archive | A count at a past timestamp needs a scan of the backlog, and a merge during a read counts twice |
| The collector remembers each partition's last commit | 60,000 values to save with each segment, and later writes hide the loss |
| A store's clock ceiling at its start, against the feed's position | A store that was only stopped looks the same, and the ceiling leads by 250 ms |
| A mark for each store: its boot id and its last synced log record | Chosen |

Each answer of a store has a mark, which the controller saves with the segment's id. The next request returns it, and the store compares it with a file that lists the record found by each
of its last 64 starts. Comparing only the current start would miss an old disk that ran, and restarted, while no collector did.

One old disk must not cost a new dump of 40 TB, nor must a whole zone's. So the epoch ends only if a partition has a majority of voters that are rolled back or lost. A store counts as rolled back
until it has recovered and all others have answered, so disks that are restored in turn cause no gap. The test is conservative: two old disks end the epoch even if the third replica had everything.
The controller also [compares the marks at each start of a store](bugs/feed_misses_old_disks.md), since partitions can move while no collector runs.

## One request for each store

Each partition had a read of its own, five times a second. A store now confirms all partitions that it leads in one batch for each peer, and answers for those that are ready within 63 ms.
The collector reads the uncovered keys and the further pages singly, as before, so leader changes, prepared writes and dead stores need no second protocol. That [did not scale](feed-at-scale.md), and was replaced.
An idle partition still costs a confirmation and a span in the answer, about 8 µs: only a quorum can show that no other leader commits below the timestamp.

| CPUs for 6,000 idle partitions on three stores; three samples of 5 s on a busy machine | Collector | Stores |
|---|---|---|
| A read for each partition | 0.35 to 0.38 | 0.43 to 0.51 |
| A request for each store | 0.024 to 0.030 | 0.27 to 0.32 |
| No archive | | 0.04 to 0.09 |

A segment's id is reserved in the call that asks for catalog changes, so a segment costs two calls and two commits of the controller.
In a profile of a sale, the stores spent 0.8% of their CPU time on the answers, and 1.1% on deleting records: Pebble steps singly over each deleted record of the memtable. That pass now runs every 3 s instead of 0.5 s.

## Cost

`scripts/run-sale.sh` at 12,000 requests/s for 20 s, with three stores on three CPUs of a busy machine, alternately without and with `--archive`. CPU seconds of three runs each:

| Load | Stores without | Stores with | Collector |
|---|---|---|---|
| The default mix | 20.9, 20.4, 21.5 | 20.4, 22.3, 20.6 | 0.5 to 0.6 |
| Half orders, half reads | 24.4, 21.9, 22.8 | 24.4, 25.0, 24.2 | 0.7 to 0.9 |

The gates held in three of the six runs without the archive and in one with it. The machine was too noisy to tell whether the archive caused that, so the held rate needs an idle one.
Later, with one request for each store, `scripts/measure.sh step 60000` ran there, alternately, on 32 CPUs. All six runs held; the highest rate that holds was not searched.

| Three runs each | CPU seconds of all nodes | Of the stores | Of the collector | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| Without `--archive` | 349, 347, 344 | 182, 181, 178 | | 7.6, 7.5, 6.1 | 17.7, 18.2, 15.2 |
| With it | 356, 351, 352 | 188, 183, 183 | 3.6, 3.5, 3.3 | 8.7, 6.8, 7.8 | 18.9, 16.6, 17.4 |

The controllers took 0.9 CPU seconds more in 21 s, which includes both commits of each segment.

| Change | Before | After |
|---|---|---|
| A snapshot's position wakes the collector, because `mysqldump` asks for it under a global read lock. Median and maximum of 30 | 328 and 408 ms | 6 and 17 ms |
| Blocks: the router's peak memory while it streams a `DELETE` with 171 MiB of old rows | Not measured; it reserved four times that | 30 MiB |

## Planted omissions

The simulation compares the archive with every change that a store has applied. Each of these omissions ran with 4 seeds, the first with 8.

| Omission | Failing seeds |
|---|---|
| No second read after a merge | 2, in the scenario written for it |
| No wait for prepared transactions | 2 |
| Moves copy no records | 4 |
| A dropped table's partitions are deleted at once | 4 |
| A new table does not turn the recording on | 3 |
| An increment batch forgets the partition id | 0, because the monitor takes the id from the same place. A unit test now catches it |
| A store answers without a confirmation and its entries | 2 |
| A start does not record itself until a collector asks | 0 at first, because the test wrote nothing on the old disks; now 4 |
| A store stays rolled back for good | 4 |
| The collector does not check what was released | 0. Within an epoch it matters only once retention has deleted the competing segment, which the simulation omits, so that rule rests on reasoning |

## Wrong guesses

- A small upload got a timeout of 10 s, so that an unanswered request would not stop the feed for a minute. SeaweedFS on a busy machine took longer, and `cluster start` failed. The minimum is a minute again.
- A segment was one zstd frame, and the router sorted each transaction in memory, since a transaction writes at most 16 MiB. But a `DELETE` can have 1 GiB of old rows,
  which no router's budget would admit, so consumers would have stopped there for good. The collector now sorts, and cuts segments into checksummed blocks of 1 MiB.
- `SHOW BINARY LOG STATUS` waited for the wall time, which a cluster without tables never reaches: only stores with partitions mix it into their clocks.
  For the same reason the first `CREATE TABLE` was dated 1970, so a catalog change also has the controller's wall time.
- `BEGIN` carried the session variables of a statement. A replica accepts that, but `mysqlbinlog | mysql` fails with error 1766.
