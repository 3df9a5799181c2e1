# Disks of sole voters

## Problem

Recovery asks the other voters of the stored descriptor. A sole voter has none, so an old copy of its disk led beside the
real group. A review lost 340 to 1,082 acknowledged writes that way after `store forget`, and up to 784 after raising the
replication factor from 1. Simulation seed 604403 did it to the first controller. That seed's short log is now explained: a
truncated manifest put the tables before the log's first entry, and the start then reset the log.

The same hole had a second form. A disk that names three voters, of which one is forgotten and another missed its own
removal, finds a quorum too. So any forgotten voter breaks the chain of reports.

## Options

| Option | Result |
|---|---|
| Flush when a sole voter gains members | Already there. It covers a lost log, not an old disk. |
| Ask the controller's directory | Not enough alone. Routes are saved up to a second late, so a controller failover forgets the growth. |
| Use the saved operator as the witness | Not built. A cancelled operator is deleted while its request may still run. |
| The store asks the controller before it promotes | Not built. Membership changes would need the controllers, which the old-disk scenarios run without. |
| Create the controller group with all members | Not built. It helps neither existing disks nor a group that shrank to one and grew again. |
| The controller saves the descriptor before a promotion, and the store promotes only at the generation of the request | Chosen. A restarted sole voter gets that descriptor and needs reports from its learners. |

The controllers have no controller. Their witnesses are the other addresses of `--join`, so a sole controller that lists
none now refuses new members.

The price: a sole voter needs the controllers to start, and waits for a dead learner until that is forgotten. Recording
which learners were asked to be promoted would avoid the second wait. It was not built, because a learner that is ahead of a
rolled-back leader would also diverge from it.

## Damage

A corrupt log was set aside on the assumption that peers restore it. A store with a sole voter now refuses to start, and
changes nothing, if its log is corrupt, missing, or does not continue its tables. A damaged last record looks like a torn
write.

| Option | Result |
|---|---|
| The restart marker | Tells them apart after a crash, but not after a power loss. |
| An empty record that ends an idle log | Built first. It left a second open, and it shared a sector with the record that it protected, so a zeroed sector or a deleted last segment passed too. |
| A separate file with the last synced record number | Chosen. A sole voter syncs it before each acknowledgement, any other log when it is idle. |

A copy of a stopped node at first counted as a deliberate restore, because the marker compared record numbers only within one start. They
continue across starts, so it now compares them always. The marker ends with the boot, so the controller also tells a sole voter the last
term in which it was seen to lead.

## A wrong guess

I expected a clone of a sole voter to be harmless, since nobody dials it. In 3 of 2,000 random runs the directory kept a
leader term that no real leader reached, and all three had started a clone, which led alone and sent heartbeats. The controller
now answers only the process that it finds at the store's address.

With the witness and the learners' reports removed, `TestDiskFromReplicationFactorOneLosesNothing` and
`TestDiskOfTheLastSurvivorLosesNothing` each fail 4 of 4 seeds, and `TestDiskOfTheFirstControllerUndoesNothing` 2 of 6.
