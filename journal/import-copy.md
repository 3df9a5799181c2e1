# The copy of an import

## Problem

The only way in was `LOAD DATA`, at about 13,000 CPU-hours for 40 TB. An earlier attempt at an import reached 3.7 to 5.9 times its speed, and could not resume.
A copy of days must resume, but a source's snapshot ends with its connections, and the next snapshot has other rows.

## Resuming

Keys are hashed, so a source's key range has no span in the cluster that could be cleared. An interrupted batch leaves any subset of its rows and index entries.
Only the last option was built.

| Option | Problem |
|---|---|
| A position for each range; following skips what a range contains | The stale keys of an interrupted range stay. Two ranges of different times can have the same unique value, and one entry overwrites the other. The tables are inconsistent when they are published, and forever without `--follow` |
| Spool each batch to a local disk, and repeat it from there | The same unique values, and the disk becomes state that cannot be lost |
| Apply the binlog to the copied ranges by transactions, as Vitess does | A store derives local entries from the old row, so it cannot delete an entry whose row never arrived. It needs each row's range, by the source's collation |
| Corrections of keys | Chosen |

A resumed copy takes a new snapshot, and reads the binlog between the two positions. It derives all keys of each old and new row, sorts them, and sends each key's last change:
a put, or an ingest that deletes. That reads nothing, and asks for no range. Every stale key comes from some old row in that interval, so afterwards the tables have a subset of the new snapshot's keys,
and all of the copied chunks. A kill meanwhile costs nothing, because the next interval contains this one. Each source ends with one position, and following needs no special case.

| Hazard | Closure |
|---|---|
| A delayed request, or a paused importer, rewrites a stale key | The new process claims the source's record, then gives the tables new versions. A process checks its claim after each read of the catalog |
| The counts of copied chunks are outdated | The source counts the chunks of changed tables again, in the new snapshot |
| Cascades are not in the binlog; a table without a key has no row identity; a duplicate has overwritten a row | The table is dropped and copied again. Progress is keyed by table id, so that resets all sources. The drop refuses a published table |
| A zero date stopped the copy, and its correction has it in the old row | Found by the first test. Such an image is left out, because it was never stored |
| An instant `ALTER TABLE` shows in an old snapshot | The definition is compared after each chunk, under that query's metadata lock. A savepoint then releases the lock |
| A snapshot resolves names in the present. A `RENAME` to a table with the same definition, as after an online rebuild, published that table's half-filled state | InnoDB's ids of the table are compared after each chunk too, which takes 7 ms for 1,000 tables in MySQL and 3 ms in MariaDB. Creation times have only seconds |
| The binlog is reset between attempts. The new position was earlier, so nothing was corrected and stale rows were published | The new position must follow the saved one, and an equal one must be in the same file |
| `SELECT` on another database passed the check of grants, and tables without a grant were invisible | A query of an absent table must get 1146, not 1142 |
| A dump's file is empty, or has another compression, and was skipped | Both are problems. mydumper 0.10 records no counts, so a list of sizes must show that no file is missing or cut between statements |
| A dump is edited between attempts | The sizes and times of a table's files are part of its load id |

Without the corrections, the test of kills under writes failed on both servers. Without the new versions, 4 of 6 seeds of the simulation failed; a third of the seeds do not resume.

### Deletions that were linked

Two workers, three sources and dozens of kills left 700 to 6,000 stale index entries in three of four runs. The final count refused to publish them. A replica links all files of a log entry if one
allows it, so a file of deletions beside a large file of puts was linked as puts. The first tests had files too small to link, and the simulation's corrections had no puts. The first guesses, an unstable sort and a stale key ceiling, were wrong.

## The snapshot

All connections start under `FLUSH TABLES WITH READ LOCK`, after a check for long queries, behind which it would block a table beyond its own timeout. `LOCK TABLES ... READ` is only
the fallback: by MySQL's lock priorities, writers can starve it or become its deadlock victims. That was reasoned, not measured.
Chunk bounds come from `LIMIT 1 OFFSET n` in several ranges at once. Arithmetic on the first column would put a large seller into one chunk.

## Speed

`scripts/measure-import.sh import 32000000`: a dump of 4.5 GiB, with two local indexes and a global one. The importer and all stores share 32 CPUs.
These are single runs on tmpfs, at high priority on a busy machine. CPU time includes the compactions and moves after the command.

| Step | Stores | s | Importer, CPU s | Nodes, CPU s |
|---|---|---|---|---|
| The restore's loader as it was | 3 | 30.4 | 289 | 456 |
| One round of spills for a checkpoint; the changes in the next table | 3 | 38.8 | 276 | 312 |
| Validation after admission; spans in random order; limits for each partition and store; a partition for each worker | 3 | 29.7 | 220 | 205 |
| 2 or 4 files for each store instead of 12, of 2 or 4 MiB | 3 | 28.7 to 33.2 | 220 to 237 | 179 to 200 |
| 4 files of 8 MiB; the log keeps its large buffer | 3 | 26.8 | 243 | 171 |
| The same | 8 | 22.1 | 226 | 254 |
| All table groups counted at once | 8 | 21.6 | 238 | 253 |
| 8 files of 4 MiB for each store, and twice as many waiting | 8 | 18.2 | 250 | 239 |
| The same with three global indexes | 8 | 20.2 | 260 | 163 |
| The same in five checkpoints, with one global index | 8 | 21.0 | 217 | 818 |

The second step was slower. The merge then sent everything at once to six partitions, whose leaders read each file and then shed it: validation rose from 3% to 12% of all CPU time.
The guess had been that parsing would dominate. Parsing and conversion are a sixth of the importer's time, and Pebble's writer a fifth.

| Change | Share of the importer's profile before; after |
|---|---|
| Ties of the radix sort are sorted by their next 16 bytes | 14%; 6 to 9% |
| Global entries reuse their buffers | 8%; 5% |
| A loser tree with key prefixes replaces the heap | 10%; 11%, with several times the runs. No gain is shown |

From MariaDB, with everything on four busy CPUs, 4 million rows took 13.3 s. The importer used 26 CPU s, 8% of them in the client library, and the source 3.8.

### Against LOAD DATA, on a disk

Three alternate runs at b1f4f1f0 on an idle 32-CPU machine, whose one virtual disk has all replicas and the spill. `LOAD DATA` loads a tenth of the rows,
from 32 clients in batches of 1,000; with batches of 10,000 it had timed out. The host withheld 5 to 41 CPU s in each run.

| Stores | `LOAD DATA`: rows/s | CPU µs a row | Import: rows/s | GB/h | CPU µs a row | Ratio of the medians: speed; CPU |
|---|---|---|---|---|---|---|
| 3 | 108,000, 119,000, 114,000 | 258, 244, 248 | 510,000, 593,000, 655,000 | 279, 325, 359 | 21.9, 14.5, 14.6 | 5.2; 17 |
| 8 | 167,000, 155,000, 156,000 | 188, 201, 199 | 646,000, 623,000, 595,000 | 354, 341, 326 | 19.7, 19.7, 20.3 | 4.0; 10 |

So both targets, ten times the speed and 1 TB/h, are missed there. The import used only 9 to 13 CPUs, and took 2 to 2.8 times as long as on tmpfs, whatever the number of stores.
The shared disk is the likely limit, but was not traced. Tuning on tmpfs hid that; the next step is to write fewer bytes, beginning with the log's zeros.

## What stands in the way

- On tmpfs, the command's 400 CPU s would allow 1.4 TB/h on 32 CPUs. Reading uses about 25 of them, but sending and counting fewer.
  A store's log writer is one goroutine, which was busy throughout at about 300 MB/s. With three stores, each gets every byte. Each byte is also written up to three times: as zeros, in the log, and as a file.
- Checkpoints overlap, so the stores compact them. Five of them more than doubled the CPU time, and 40 TB have thousands. A checkpoint that is spread over more than
  100,000 partitions also gives files too small to link. Both need a shuffle between the workers, so that each partition gets one sorted run. Nothing above 4.5 GiB was measured.
- A process copies its sources one after another, and one source cannot be shared, so the first one's binlog must outlast all copies.
- The search for the two origins of a duplicate reads the table from all sources on one CPU.
- A dump's position is not read, so a dump cannot be followed. Views are not imported.
