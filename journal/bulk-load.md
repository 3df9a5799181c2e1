# Bulk loads that ingest table files

## Problem

A restore wrote each row through Raft, and the stores derived its index entries. 242 MiB with two local indexes and a global one took 354 CPU s,
309 of them in the nodes: two-phase commits for the global index, three memtables, compactions, and a second pass that read every row back.
At that rate 40 TB take about 16,000 CPU-hours.

## Design

`kv/ingest` encodes rows and entries, sorts them, and builds table files of up to 8 MiB for one partition each. A file travels in an `IngestStep`.

| Question | Choice | Rejected |
|---|---|---|
| How replicas get a file | In the Raft log. A replica that is down, old or new gets it from the log or a snapshot, with no new protocol. The log writer is 6% of the CPU time | Uploading to each replica, with a log entry that names the file: a replica that missed the upload cannot apply a committed entry |
| Adding or replacing | Adding. Tables interleave under each hash vector, and workers share partitions | Excising the span, as a snapshot does |
| Repetition | Every step is idempotent, so no progress is stored. A restore finds its tables by `load_id` and sends everything again | Receipts in the cluster. An import can save the `Counts` of finished sources itself |
| Visibility | SQL refuses a table with a `load_id`. One catalog change publishes all tables and gives them a new version, which fences late workers, `AS OF` and older snapshots | A rename from a hidden name, which needs a fence for each table. Omitting such tables from `SHOW TABLES`, which would let dumps succeed: the change feed has already created the table, so a replica that starts from such a dump would lack it |
| Duplicates | The sort finds those of one run of files. The others overwrite each other, so a final count of each index is too low, and only then are the sources read again for both origins | A check at apply time: after a crash a replica has later files already, and would answer differently. A shuffle between workers: it spills everything |
| Rows that arrive in key order | Sorted in memory, and cut between hash vectors. Only global indexes spill | |
| Spill | One unnamed file. When the runs would fill half of the memory, they are merged and sent, so memory and disk are bounded and the stores compact the rounds | Merges in several passes, which `Sorter` needs and has |

### Linking is optional

An ingest is defined as a write of its keys. A replica links the file instead when it can, and falls back on any error, so a full disk needs no case of its own.

- **Pebble has no write-ahead log, and a linked file is durable at once.** A replayed backfill or purge would see later keys, spend its budget on them, and end
  its page elsewhere than on the other replicas. So a replica flushes before it links, unless it has applied only ingests since its last flush.
- **A file that overlaps the memtable stops all writes of the store for a flush.** In a table group that is in use, the loader sends files of 128 KiB, which are written key by key.
- **The change feed gets the rows as inserts.** A recording partition never links, and an unchanged key is no change, so a repetition adds nothing. An incident event would have stopped
  every replica of the feed for the undo of one `UPDATE`, and left a gap in the continuous backup. The price is speed: turn the archive on after a large load.
  If two workers load rows that collide in a unique index, consumers get both before the load fails.
- A linked file has no undo records, so it raises the replica's horizon.

## A bug that the simulation found

The first version discarded the row cache in the evaluation of every linkable step. If such a step was written key by key, in one run with another table's write, a concurrent
read cached that row's old value under the new epoch. The check of old values failed in 1 of 24 seeds. Caches are now discarded only after a link, which is a run by itself.

## Measurements

`scripts/measure-restore.sh BACKUP BINARY...` with three stores. CPU time includes all nodes. Three alternate runs on an idle 32-CPU machine, with the flash sale's orders and items and one local index:

| Backup | eff73624: s | CPU s | ad8fddb9: s | CPU s | CPU ratio of the medians |
|---|---|---|---|---|---|
| 59 MiB | 3.8, 3.9, 4.0 | 35.1, 35.0, 35.8 | 0.8, 0.8, 0.8 | 4.1, 4.5, 4.0 | 8.6 |
| 223 MiB | 12.7, 13.4, 12.6 | 152, 156, 146 | 1.8, 1.9, 1.9 | 12.5, 13.2, 13.0 | 11.7 |

Single runs on a busy 32-CPU machine, with rows of 128 bytes, two local indexes and a global one:

| Backup | Case | s | CPU s |
|---|---|---|---|
| 242 MiB | eff73624 | 37.3 | 354 |
| | Linked | 4.1 | 25 |
| | Feed on, a seek for each key | 15.7 | 220 |
| | Feed on, no seeks in an empty span | 15.6 | 151 |
| 1,983 MiB | Linked | 21.7, 19.9 | 185, 182 |
| | Linked, `--parallelism 32` | 17.6 | 225 |

The best is 425 GB/h. Its CPU time would allow about 1 TB/h on 32 CPUs; what idles them was not traced. Unordered sources were not timed.

Beside 8,000 requests/s on six stores of one CPU, an unpaced `restore --into` of 67 MiB took 7 s, and raised the write p99 from 15 to 110-200 ms. Loads now use the pacer of backfills while routers
are busy, with files of a quarter of the size. 39 MiB then took 49 s. The machine was too busy to show whether the gates hold.

On the rows with three indexes, counting all indexes in one scan took verification from 22% to 11% of the profile. The radix sort and the doubling of buffers were measured only together with it: 34.5 to 27.7 CPU s on four busy CPUs.
What remains is spread: Pebble's writer 16%, the count 11%, the leader's validation 6%, global entries 6%, the log 6%.

Not done: splitting at the sorted keys' quantiles. A table starts with equal hash ranges, each global index with half as many, and a large seller is split by size during the load.
