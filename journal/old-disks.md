# Old, empty and cloned disks

## Problem

A rolled-back disk passes every checksum. Raft then forgets a vote or an acknowledgement, and can elect a leader
that lacks a committed entry. etcd/raft also panics when a heartbeat commits past the end of the log, and loops
for ever when a follower rejects an append at an index that it once acknowledged.

## Options

| Option | Result |
|---|---|
| Trust a clean-shutdown nonce held by peers, recover only after a crash | Not built. A rolling restart has all peers up, so recovery costs it one round trip and the nonce would save nothing. It would add a second start path that tests rarely take. |
| Treat every start as a possible rollback | Chosen. One path, taken by every restart in every test. |
| Replace a replica that is behind its acknowledgements under a new id | Not built. Raising the term makes the leader forget its match index, and the log or a snapshot then repairs the replica. It needs no controller and no copy. |
| The controller witnesses that a dead peer was fenced | Not built. Removing the dead voter (or demoting it to a learner) is the same proof, recorded in the partition's own log. |

A restarted replica probes the other voters, and ignores Raft until their reports intersect every quorum. It then
grants no vote at or below the highest reported term and none for a log behind the highest reported log.

## What the first design missed

These came from working through schedules before the code ran.

- **A floor can be unreachable.** A report may name an entry that its sender then loses in a crash. Two replicas
  with that floor would refuse every candidate. So probing continues until the floor is met, and the lowest floor of any
  sufficient set of reports counts.
- **Three reports of four are not enough with five replicas.** The silent voter may hold the forgotten acknowledgement and
  complete a quorum with it after the reports were sent. Reporters therefore first move 1,024 terms ahead, which ends
  anything that the silent voter had begun. It costs one election, and only when a voter is silent.
- **A membership can be committed without any reporter knowing.** Reports carry the unapplied memberships in the
  sender's log, and a quorum is required under each.
- **A replica may be absent only because its split is not replayed yet.** The store then answers from the child's Raft
  log, which outlives the crash, rather than with "never ran".
- **Clamping a heartbeat's commit index to the log's end is unsafe.** A rolled-back log can end in entries of an older
  term that the leader has since replaced. A heartbeat is accepted only up to an index verified in its term.

A clone cannot take part beside its original: a data directory is bound to its advertised address, and answers to probes
go to that address.

## An empty node is not the operator

At first an empty node at a peer's address counted as `forget`, on the argument that the peer's disk was gone, so that waiting could
save nothing. That was wrong: the node may only have been started on the wrong directory. In the simulation, writes committed on A
and B, A returned with an old disk and B with an empty one, and A and C answered with the older value 1.8 s into the run. B's own
disk had the write. The mark also outlived B's return, so A could later have acknowledged writes alone in B's name.

| Option | Result |
|---|---|
| Peers or the controller remember a counter of each disk, and forget only if the restarted disk is not behind it | Not built. A copy taken after the last report passes, so it narrows the loss and does not exclude it. |
| Forget after the dead-store timeout | Not built. It loses the same write, later. |
| Only the operator forgets | Chosen. |
| Also make a lost voter a learner at once, ahead of its repair | Chosen. A restart then needs the operator only within seconds of the loss, not for the whole rebuild. |

The price: of 2,000 random simulation runs, which overlap many faults, 111 needed `store forget` and 27 `controller forget`. None of
1,500 runs with one failure at a time did.

## A log without a replica

Seed 7940 at `0dad6f0` left a partition without a leader with all nodes up. A truncated Pebble manifest had taken the last leader's
tables back to before its replica, while its Raft log survived, one entry longer than the others after a power loss. The store answered
probes from that orphan log, so both other voters had a floor that they did not meet. The store itself could not campaign, and only a
leader or a candidate offered snapshots. The same state arises when a replica stops at a merge whose freeze it lacks, and, by reading,
when a parent's snapshot overtakes the replay of a split.

| Option | Result |
|---|---|
| Leave an orphan log out of the floor | Tried as a planted change: `TestOrphanLogSuppliesTheOnlyCopyOfAWrite` read 1 after 2 was acknowledged. If a prober was rolled back, that log has the only copy. |
| Drop the log sooner than after ten minutes | Not built. It loses the same write. |
| Send the log's entries to the probers | Not built. It is a second replication path. |
| A prober offers a snapshot, which continues the log | Chosen. With only this line added to `0dad6f0`, the seed keeps its schedule up to the power loss, installs the snapshot 0.7 s later, and passes. |

The offer alone was not enough. Each of these has a scenario that fails without it.

- **The snapshot must not precede the log's first entry.** A restarted follower has applied less than a leader would have, and
  installing its snapshot reset the orphan log: the test read 2 after 3 was acknowledged.
- **The peers must then learn the commit index from the orphan log,** or none of them ever has such a snapshot.
- **A replica that stops at an entry saves its commit index,** which is otherwise written only with entries.

## Two old disks of five

The count of reports assumed that only the prober's disk could be old. Five replicas promise to survive two. With a write on A, B and C,
old disks on A and B, and C down, A and B each took the other's report as evidence, and the four elected a leader without the write. The
promise check found this by reading; the simulation could not, because it lost one store's data in a run. A forgotten store beside one
old disk lost the write in the same way.

A report now says whether its sender has reached its own floor. While a voter is silent, reports that have not, and forgotten stores, count
as lost copies, up to the minority that is tolerated. That changes nothing for three or four voters. With five, two overlapping restarts while a third
voter is down now wait for it, as one restart does with three. Random runs with five replicas now lose the data of two stores.

A wrong step preceded this. If the voter with the longest log failed just after its report, two restarted voters of five waited for it, and
I made them drop a dead store's report. That is the same loss: they cannot know that they did not both acknowledge the entry. It is reverted.

## Cost

With three replicas, a restart while another voter is down blocks the partition until that voter returns, is removed,
or is forgotten by the operator. A replica that arrives by snapshot waits in the same way, because a rolled-back disk may
have lost the whole replica.

At first every snapshot started that wait. A store that had only been cut off then could not restore a quorum while another was
down, although nothing had restarted. A snapshot that replaces a recovered replica now keeps its floors, and the children of a split
that such a replica missed do not wait, unless the split may precede the store's start. The same holds if the replica was removed
from the parent instead of replaced.

## A disk whose peers are all gone

The promise check emptied two of a partition's three disks, one after the other, and then rolled back the third. That replica probed only the two
lost stores, so it waited for good beside a healthy group. A replica that has waited for 2 s now asks the controller for a newer descriptor.

## A table that a store missed

Chaos `empty-in-cut` failed in one run of four: a table was created while store C was cut off, and A then lost its disk. C received its replicas by snapshot, treated them as
possibly forgotten, and waited for A's report until an operator acted. Only children of a missed split were exempt.

A store now reads the controller's next partition id once after its start, linearizably. A partition with that id or a higher one is newer than the process, so
its first replica there has forgotten nothing. `TestTableThatAStoreMissedSurvivesALostDisk` fails without this. The rule for missed splits stays, because it needs no controller.
