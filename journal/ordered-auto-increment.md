# AUTO_INCREMENT values that ascend across routers

## Problem

Each router generated values from its own block. With two routers, an outbox poller that reads by ascending id missed half of the
rows, even 2 s behind the inserts. `ORDER BY id` was no order of creation either.

## Options

None of the rejected ones was built.

| Option | Judgement |
|---|---|
| One controller call for each batch | Puts the controllers on the data path |
| Values from timestamps | Trusts clocks, and needs a 64-bit column |
| One log entry for each batch | Leaves no gap, but adds a log sync to every insert. With 1,200 routers a batch is one row |
| A leader with a lease | Saves the confirmation, but a paused leader would hand out a low value |
| **A leader that confirms its term, below a replicated ceiling** | One round trip to the leader, and one from it to a follower. Concurrent requests share both |

The counter is in the first partition of the table's group, which keeps its id through every split and merge, so neither needs code for it.
The cost is that the tables of a group share that partition, and that their inserts stop while it is unavailable.

A new leader starts at the ceiling. A fixed reserve would let leader changes exhaust a narrow column, so it is an eighth of what the term has used,
and zero for the first 64 values.

## Moving a counter

The version that orders a table's values carries the controller's counter as its floor. Until every partition has that version, an old router can still use its
block, so the catalog lists the table, and a new explicit value below the floor waits for the job. In the other direction, the controller reads
the counter with the new version, which also makes the partition refuse the old one.

## A wrong guess

`SHOW CREATE TABLE` first read the counter only from the partition. Stores refuse a router that lacks a revocation, so that brought back
[an old bug](bugs/show_create_omits_counter_at_late_router.md). It now also asks the controller, which forwards the read, as it does for backups.
