# Proving a restart current

## Problem

Every start counted as a possible rollback (old-disks.md). With one of three replicas down, any restart of a second blocked
its partitions until an operator acted.

## Design

A file on tmpfs holds the number of the last synced log record. It is updated after the sync and before `Write` returns.

| Hole | Closure | Test that fails without it |
|---|---|---|
| An old log grows past the number | A random incarnation in both log and marker | `TestOnlyTheMarkedLogContinuesALineage` (by reading) |
| A second restart during recovery | The marker lists the replicas that reached their floor; children inherit an entry once | `TestRolledBackDiskIsNotTrustedAfterASecondRestart` |
| The disk runs elsewhere, is rolled back, and returns | A quorum confirms the lineage | `TestDiskThatRanElsewhereIsNotTrustedByItsOldMarker` |
| Only the tables are rolled back | A replica loses its entry before its log is reset or dropped | `TestCurrentLogWithOldTablesIsNotTrusted` |
| Clones and containers | The name binds cluster, store, address and kernel boot id; the file is locked; the directory must be private tmpfs | Tests of `internal/kv/restartmarker` (by reading) |
| A sole voter | Its entry is ignored; see sole-voters.md | `recovery/claim.txt` (by reading) |

## Options

| Option | Result |
|---|---|
| A memory-mapped marker | Not built. One `pwrite` follows each sync anyway, works on the simulated file system, and fails with an error on a full tmpfs. Its cost was not measured alone. |
| A flush and ingest counter for the tables | Not built. Votes and acknowledgements are all in the log. Old tables either replay from it or force a reset, and the reset is detected. |
| One bit for the whole store | Not built. One learner that is catching up would void the proof of all replicas. |
| Peers record each start | Not built. A peer that was down misses starts that were proven. One id for a chain of proven starts has no such gap. |
| Peers record the lineage in their logs | Not built. After a peer's own unproven start the record is worthless, so its marker is durable enough and needs no sync. |
| A peer records whatever lineage it hears | Wrong. The false claim would be confirmed at its second probe. A peer erases its record on any other lineage, and sets it only on the answer to a fresh challenge, which a store gives once all its entries are verified. |
| A graceful stop first demotes a dead peer | Not built. It helps only a reboot within the dead timeout of the peer's failure. |

## Result

Three controllers, three stores and one router on 14 shared CPUs, at a load average of 55 to 76 on 32 cores, under
`bench flash-sale --rate 3000`. One store and one controller stay down. Times are from the start of the process to the first
query over all partitions, or to the first `CREATE DATABASE`.

| Restart | Before, 600 partitions | 600 partitions, two runs | 8 partitions |
|---|---|---|---|
| Store, SIGKILL | Over 10 s | 1.4 s, 2.7 s | 1.9 s |
| Store, SIGTERM | Over 10 s | 1.0 s, 1.4 s | 0.7 s |
| Controller, SIGKILL | Over 10 s | 0.3 s, 0.3 s | 0.3 s |
| Controller, SIGTERM | Over 10 s | 0.1 s, 0.4 s | 0.4 s |
| All five processes | Over 10 s | 1.2 s, 2.3 s | 1.4 s |

No run gave a wrong answer. The 2.7 s was not traced. With a log of 61 MB at 5,000 requests/s, a killed store took 0.66 s to
open, and the longest request 0.88 s.

## One store won every election

After a restart of three stores with 600 partitions, one led 508 to 552 of them in three of four runs. I guessed that the first
store to recover was already campaigning, and restarted the stagger at each peer's ping: 469 to 600. The cause was the rank,
position plus partition id, because a new table rotates the positions with the id too. With a hash of the id, all four runs gave 202, 200 and 198.

## Where the marker does not suffice

Once the simulated operator ran `forget` only after a reboot, 4 of 6,237 seeds never recovered. Each had a lost disk.

| Seeds | Cause | Why it stays |
|---|---|---|
| 1006930, 1010433 | The store missed a split while it was down, and received the child by snapshot, without a claim | The marker does not record that a replica has never run |
| 1009129 | The log held a move, and the only other live voter of its target had never met the restarted store | That voter cannot confirm a lineage that it has not recorded |
| 1009137 | Two of five voters were lost, and the rest restarted together | One of the three may be a second old disk |

By reading, and not reproduced: the claim of a log without a replica stays unconfirmed. Meanwhile no new
peer records the store's lineage, which can only make a restart wait as after a reboot. Deleting the claim would do that to the replica that a snapshot restores, so it is deleted, within 20 s, only if the directory does not list the store for that partition.

## The time of a start

docs/operations.md has the figures of a quiet machine. On 8 CPUs of a busy one, at 6,000 requests/s, six restarts of a store served after 0.9 to 1.7 s,
five of all nodes after 1.5 to 2.5 s, and six without markers after 3.5 to 4.6 s. None repeated the 2.7 s of a single store.

The start grew with the log, all of which it read for the index, and the log grows for as long as a peer is down.

| Option | Verdict |
|---|---|
| Keep less log for a dead peer | Not built: it would copy partitions again, and a large move keeps a long log too |
| Scan on all CPUs | Not built: reading 1.7 GiB took 1 s of the disk's time alone |
| Summarize a full segment by reading it back | Not built: the log is written with `O_DIRECT`, so that would read all of it from the disk |
| Summarize it from the index in memory | Chosen. It costs no read and no sync, and a log of up to eight segments gets no summary |

A summary made from memory omits entries that later records truncated, so it names the last of those records and is void without it. Damage
behind a summary is found by the read of that entry, which deletes the summary and stops the store; the next start then scans the segment.

Seconds from the start after SIGKILL until a query of all partitions answers. Three stores with 600 partitions and the generator shared an 8-CPU virtual machine.

| Load | Peer down for | Log, MiB | Before | With summaries |
|---|---|---|---|---|
| 4,000 requests/s | 2 min | 109 | 1.5 | 0.8 |
| | 10 min | 380 | 1.9 | 1.3, 1.2, 1.3 |
| The same with rows of 2 KB | 2 min | 385 | 1.7 | 1.6; by key 1.2 |
| | 10 min | 1,700 | 5.5 | 2.8, 2.4, 2.8; by key 1.5, 1.2, 1.2 |
| 9,000 requests/s | 2 min | 200 | 1.7 | 4.5, while the host withheld CPU time and writes already queued for 10 s |
| | 10 min | 780 | 3.5 | 2.6, 2.1, 1.9 on that host |
| 8,000 requests/s | 2 and 5 min | 190 and 385 | | By key 1.7 and 1.8 |
| | 10 min | 700 | | By key 1.1, 1.2, 1.2 |

With 1,700 MiB the log opened in 0.6 s instead of 3.5, and the sale's longest request fell from 4.1 to 1.3 s. The first query was a count over all hash vectors,
which ended over a second after the sale had recovered; "by key" is a second run with 5,000 point reads in its place. The rest of a start is the replay of
the unflushed entries, which the flushes bound.

## A start that fails between the log and the marker

Simulation seed 9104537 failed, one of 5,557. A controller's start wrote its new incarnation to the log, and the sync returned an error before the
marker had it. The next start took the disk for an old copy. Another controller had lost its disk meanwhile, so the group waited for `forget`.

A start on a current disk now writes its new incarnation to the marker first, as pending, and the marker accepts both.
The seed took the same faults and recovered with the first fix below. With this one it takes other faults, so only `TestStartThatFailsBeforeBeginKeepsTheLineage` covers the case.

The first fix (8fc7735) derived the new incarnation from the marker instead, and was unsafe. Several starts then shared it, so a copy that failed starts had
lengthened could pass as current after another copy had voted. The independent check found that; `TestCopyLeftByFailedStartsIsOldAfterAnotherCopyRuns` covers it.
