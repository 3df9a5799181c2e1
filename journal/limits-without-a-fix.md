# Limits without a fix

In each case two histories look the same to every running node, and need different answers. No clock, and no hardware counter that a restore leaves alone, is trusted.

**A reboot beside a missing peer.** A and B acknowledge a write that C lacks. B is down, and A boots from an older copy of its disk. A and C now hold exactly what
they would hold had the write never happened and A merely rebooted. To serve in the second history is to lose the write in the first, so they wait for B or for `forget`.
A witness would have to record every write before its acknowledgement, which makes it one more replica.

**Two old disks of three.** A and B acknowledge a write that C lacks, and both are rolled back. No disk has the write or any trace of it, and all three agree on
an earlier state that really existed. Only acknowledging at all three would help, and then one failure would stop all writes.

**A sole copy rolled back across a reboot.** The disk was the only lasting record of its last writes, and the reboot erased the restart marker. A position reported to the
controllers shows a longer rollback, but never one to a point after the last report. A report before each acknowledgement would be a second replica's cost without its data.

**A snapshot of a virtual machine with its memory.** The process, its marker and its disk return together to a consistent state, and no start runs. To the node that is
a pause. A peer that saw its later votes or acknowledgements could object, but if that peer is down, the others cannot tell either. Treating each possible pause as a reboot
would need all peers for every vote, so no failure could be survived.

**A named lock's lease without fencing.** A paused or cut-off holder looks like a dead one. Either its lock is never freed, and one dead router blocks all waiters for ever, or it
expires while the client still believes in it. Only the resource that the client changes can reject a former holder, and `GET_LOCK` returns no token to give it.
MySQL has the same gap when it drops a holder's connection. For rows, use `SELECT ... FOR UPDATE`, which the commit validates.

**A restart during a move, beside a lost disk.** A restarted voter's marker counts only if a quorum of each possible membership has recorded its lineage. A store that never heard it before the
restart cannot tell that lineage from one whose disk has meanwhile run elsewhere and been rolled back.

**Two restarts of five voters while two are down.** Five voters promise to survive two old disks. If both restarted disks ran elsewhere, committed a write with an absent voter and were rolled back,
they confirm each other's markers exactly as two current disks do, and the third has seen nothing.

**A substitution without a third party.** A and the learner C cannot tell a failed B from one that is cut off and has taken C as its own substitute, or moved on with an A whose disk was since rolled back. Only a
saved grant excludes that, so it needs the controllers, and the controller group has none. A rebooted A may also have lost writes that only B has.

**A grant that was not used.** If B returns just after A was granted a substitute, and A fails before the learner is promoted, B gets no grant. The controllers cannot tell this from an A
that has used its grant and promoted C, whose disk was then rolled back. The grant ends with the next promotion. While A runs, the controllers
[end it within seconds](bugs/unused_grant_blocks_substitution.md).

**A ring of one-way cuts.** If A cannot send to B, B to C and C to A, no two of the three have a connection, so each is a minority. Serving would need a relay of Raft's traffic, not another rule.

## Full disks without the ballast

Reads, `DROP` and `TRUNCATE` work on full disks, and a node starts without a free byte, except for its [first start after an upgrade](../docs/operations.md#cluster-version) from cluster version 1 or 2. An exceeded quota counts as a full disk.
That needs the space of the ballast. If another program takes that too, a node that starts can exit with `no space left on device`.
If it does so on a majority of the controllers, DDL works only while it fits into the rest of their preallocated log, which is 256 KiB in a new cluster, and into 16 KiB of catalog growth. A copy-on-write file system has neither.
With a full catalog file, DDL is saved but gets 1180. With a full log, no controller leads: the running DDL gets 1180 after 30 s, and later DDL 1213. Both end when space is freed.
The lower limits are for a store with the default `--memory` or more; they fall with less, and rise while a store has rows to flush.
