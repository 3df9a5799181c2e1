# A replica's missing state

## Problem

Recovery ([old disks](old-disks.md)) doubts a replica that a disk has. Three paths trusted what a disk lacks: a creation took "no replica" for "new", a probe took
"no tombstone" for "never ran", and maintenance took "no replica for ten minutes" for "not needed". A rollback or a salvage produces each of these states.

The second is worse than an old disk. A rolled-back replica is repaired by its group, so one fault at a time is survivable. Nothing repairs a lost tombstone, so faults that are months apart add up.

## What counts as evidence

| Claim | Evidence |
|---|---|
| The replica is new | The controller's next partition id, read after the process started; the process's boot id, which the controller knew before its first request; a parent that was current and has missed the split; or a claim in the restart marker that a quorum confirms |
| A membership is current | Reports of verified voters that intersect every quorum. If a voter has no state and the verified ones do not suffice, the controller's directory |
| A log is not needed | A tombstone; a descriptor that has removed its replica; or a directory without gaps or leaderless partitions that lacks it |

## Options

| Option | Result |
|---|---|
| Routers write only once the controller has saved the end of the creation | Not built. A repeated creation would still forget votes, and the demotion of an absent voter. With recovery, a write to a flushed replica is as safe as any other |
| Restart an interrupted creation under new ids | Not built. It needs that gate, and the first replicas hold the span |
| Keep tombstones in a second file | Not built. A rollback takes both |
| Refuse a snapshot until the group is known to be current | Not built. A restarted voter beside a dead one could then not even copy its replica without the controllers |
| Install it, and mark it unconfirmed until the replica has an entry from its group | Chosen. A mark in memory would be lost by a restart, after which two such copies vouch for each other. An idle partition [gets an empty entry](bugs/idle_copy_needs_controllers_after_reboot.md) |

My first version accepted any answer of the controller. One of four simulation seeds revived the partition 30 ms after an election of the controllers, from a directory
that lacked the move. The answer now counts only after the stores' first reports, and never for a partition that was merged away or dropped. For those, a floor was not enough:
it bars votes, but a cut-off leader needs only confirmations.

## Other paths, by reading

| Path | Why missing state decides nothing |
|---|---|
| Splits | A child starts without recovery only above the parent's reported index. A child that arrives by snapshot is unconfirmed like any copy |
| Merges | A left replica without a frozen neighbour stops and needs a snapshot. The neighbour's tombstone is like any other |
| Learners | They always recover, and count in no quorum. The entry that promotes one confirms it |
| The controllers' group | Its creation recovers too, so the marker stops a founder whose disk went back before its replica. Its witnesses are the addresses of `--join`, which do not know of a group that has left all of them |

## Cost

- A new table accepts writes one flush later. On a loaded machine, in three alternate runs, `CREATE TABLE` of 1,000 partitions took 507 to 644 ms, against 523 to 546 before; of one partition, 14 to 22 ms against 17 to 20.
- A store that restarts after the first request for a partition, and before it has begun to create it, waits for all other voters. If one is down meanwhile, `CREATE TABLE` waits for it or for `store forget`. A store that was down at the placement is [no voter](bugs/restart_during_creation_blocks_table.md).
- To keep that time short, a creation beside an absent voter first waits for new heartbeats of a majority, for up to a second. Without that, a table placed during the restart of a second store did not serve in any of three seeds.
- If a voter has no state and another one starts without a marker, the partition needs the controllers.
- Logs without a replica are kept while any partition has no leader.

Except for the boot ids, the new fields are sent at every cluster version. An older node ignores them, and none of them is in a log entry.

## Suspicions about the log and the tables

| Suspicion | Result |
|---|---|
| Orphan logs are dropped after ten minutes | [Reproduced and fixed](bugs/orphan_log_dropped_by_age.md) |
| A second salvage after `corrupt-N/` is deleted | Reproduced, and fixed by the same change once the controller has answered. Before that it only costs a copy |
| A repeated creation empties a sole copy | Reproduced, and fixed with [the creation](bugs/repeated_create_replica_skips_recovery_of_old_disk.md) |
| One read error, or an outage of the volume, makes the salvage drop replicas | [Reproduced and fixed](bugs/salvage_drops_replicas_after_read_error.md) |
| A snapshot that precedes a stopped replica resets its log | `checkSpan` accepted one, and now refuses it (`TestSnapshotDoesNotPrecedeAStoppedReplica`). The loss itself was not reproduced |
| A bad sector in the log or the `MANIFEST` stops the store at every start | [Reproduced and fixed](bugs/bad_sector_in_log_stops_store.md) |
