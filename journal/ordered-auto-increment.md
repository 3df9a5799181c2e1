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

If a forced forget gives up the first partition, no node knows the counter, and a scan for the largest value would fail on that partition too.
So the operator names a value, in the `ALTER TABLE` that sets `AUTO_ID_CACHE`.

## Measurements

`hotsplit cluster start --stores 3`, on a 32-CPU Xeon that was busy with other work. Each client repeats a prepared autocommit `INSERT` of 40 bytes into
`(id BIGINT AUTO_INCREMENT PRIMARY KEY, payload VARCHAR(100))` through go-sql-driver, on the servers' CPUs. Runs of 4 or 5 s alternate between the two tables.
No insert failed, no id repeated, and the row counts were exact.

| CPUs, routers, clients | Load average | Ascending, inserts/s | `AUTO_ID_CACHE = 30000` | Server CPU µs an insert: ascending; cached |
|---|---|---|---|---|
| 32, 4, 1,024 | 63 to 67 | 60,761, 76,962, 51,633 | 82,850, 62,475, 78,001 | 72 to 77; 69 to 70 |
| 32, 4, 1,024 | 87 to 116 | 52,883, 18,354, 29,361 | 40,013, 38,378, 37,616 | 78 to 119; 77 to 87 |
| 4, 1, 512 | 72 to 91 | 28,967, 38,287, 42,692 | 39,242, 45,711, 42,614 | 58 to 70; 54 to 59 |
| 4, 1, 1 (one run of 2 s) | 63 | 1,840 | 2,667 | 697; 478 |

The target of 50,000/s is met in the first row. Not measured: an idle machine, and hundreds of routers, whose batches are about one row each,
so that the one leader answers a request for nearly every insert.

Four clients on two routers recorded the start, the end and the id of 40,886 inserts. None got a lower id than one that had ended before its start,
through the faults below, a split, a merge and a move of the first partition, schema changes, a backup, and a store's crash without controllers.

| Fault of the counter's leader | Slowest insert of each of three runs, s | Failed inserts |
|---|---|---|
| `SIGKILL` | 0.92, 0.63, 0.81 | 0 |
| `SIGSTOP` for 3 s | 1.01, 1.02, 1.01 | 0 |

In a rolling upgrade from eff73624, no id of 22,119 repeated. Half were out of order until shortly after cluster version 4, and none later.

## Wrong guesses

The simulation's random faults passed 24 seeds without the confirmation of the term. A scripted deposed leader passed too, twice: the first request of a term
leaves no reserve, and a router's request to the isolated leader blocked its queue. `TestDeposedLeaderGeneratesNoValues` asks each store directly, and fails without it.

`SHOW CREATE TABLE` first read the counter only from the partition. Stores refuse a router that lacks a revocation, so that brought back
[an old bug](bugs/show_create_omits_counter_at_late_router.md). It now also asks the controller, which forwards the read, as it does for backups.
