# Snapshots and merges

## Snapshots are pulled

etcd/raft has the leader push a snapshot. During a sale the leader is the busiest store, a push cannot resume without
a protocol of its own, and a replica that has no state yet must exist half-initialized to receive it.

Here `Storage.Snapshot` never succeeds. A member tells the lagging store which index it needs, and that store reads
chunks by key from a follower. Pulling gives resumption (repeat the request), pacing (the receiver asks when it is ready)
and parallel sources without further code. A store drops messages for a partition that it does not have, so there is no
uninitialized replica whose vote a late split could overwrite.

The source holds a Pebble `EventuallyFileOnlySnapshot`. An ordinary snapshot loses rows when a neighbouring replica's
span is excised, and an iterator pins memtables for the whole copy.

Every ingest follows a flush. Flushing only when the span overlaps the memtable is not enough: an ingest is durable at
once, so it could survive a crash that loses the split or deletion that freed its span.

A store's records for one partition are adjacent keys in a file of their own. One file from the partition's metadata to
its applied index would overlap the applied indexes of all other partitions, which are always in the memtable.

## The left partition drives a merge

The first design let the frozen right partition lift its freeze after it saw that the left one had a newer generation and
did not own its keys. That is wrong: a merge followed by a split at the same key looks the same as an abort. The left
partition now records the merge in its own state, and its leader sends the unfreeze only after an abort has committed.
The unfreeze increments the right partition's generation, which also fences a delayed freeze.

A left replica that applies a merge and finds no frozen neighbour, after a rollback for example, stops and pulls a
snapshot. It deletes nothing.

A replica that learns of its removal is kept until it has applied what it knows to be committed. Otherwise a partition that
splits and moves at once could be destroyed on two stores before its children exist there.

A frozen replica is kept while the local left replica has yet to absorb it. The first test for that, "the left replica ends at
its start key", made the same mistake as the first design: a store that missed a merge and a split at the same key kept the frozen
replica for good, and never received the new child. The freeze now waits until every store has flushed the left partition's
`begin_merge`, so the left replica's own state answers the question.

## Repair comes before a merge

While a lost store is a voter, one more restart needs the operator, so its demotion must not wait. Chaos seed 731011 showed one that
did. There were three separate waits. Times are simulated, from the disk loss to the last demotion, with seed 1.

| Wait | Before | After | Change |
|---|---|---|---|
| The left leader waited for the lost member until `prepareTimeout`, and refused membership changes meanwhile. The controller had cancelled its operator, but a store never hears of that. | 5.1 s | 0.15 s | A membership change or a shutdown cancels the merge's waits. |
| A manual job keeps the planner out of its span, also in the pauses between its attempts. | 7.2 s | 0.04 s | The span does not cover a partition with a dead or lost voter. |
| Failed merges and repairs shared one retry delay in the planner. | Up to 30 s | Under 1 s | Repairs have their own. |

Ending the wait when a member's store falls silent was the other option. It takes up to 800 ms, and misses a member that is live but stuck.

A demotion also [cancels a move or a size split's scan](bugs/demotion_waits_for_a_move.md). It still waits for an aborted merge's unfreeze, which needs a leader of the right partition.

## A child's log waits for its parent

A split is not flushed, and its commit index is durable only with a later entry. After a crash a child can therefore have a log
and no replica until its parent has a leader again. Such logs were dropped after ten minutes, on the guess that a replay takes
seconds. With all stores crashed and one down for longer, the parent waited for that store, the other two dropped the child's log,
and acknowledged writes were lost. Flushing at each split would delay the children of a hot split. Instead, no log ages while any
replica has unapplied entries from before the start.
