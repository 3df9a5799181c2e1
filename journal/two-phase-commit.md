# Transactions across partitions

## Problem

A hot split puts one seller's orders in many partitions, so a statement that was local yesterday spans partitions today. It must
give the same answer, and placing an order in one partition must stay one Raft round. There is no MVCC and no trusted clock.

## Options

| Decision | Chosen | Rejected |
|---|---|---|
| What a read is validated against | A digest of the value. Ranges use a sum of row digests, so a range that was read in one partition can be checked in sixteen | Row versions: 8 more bytes in every row, and they say nothing about a row that is absent |
| Commit order | The other partitions prepare, then the primary evaluates and decides in one entry. One partition is the case with nothing to prepare, so there is one code path | Preparing everywhere and then deciding: one more entry, and locks on the primary |
| Read-only transactions over several partitions | They prepare like any other | Checking each value without locks. A balance can change and change back between two checks, so the reads may never have held together |
| Locks of a dead router | The request that meets them resolves them | A sweeper, which would have to visit 60,000 partitions |

Only the chosen column was built.

## Contention

The write-skew test has six workers that count rows over about nine partitions and insert one if the count is below a quota. The store
splits, merges and drops requests throughout. Write requests for 360 transactions:

| Retry policy after a lock | Requests |
|---|---|
| Release everything, back off, start over | 61,163; later 65,620 and 51,647 |
| Wait-die: the older transaction keeps its locks | 49,721, 49,420, 55,676 |
| Prepare the blocked part first and alone, the primary too | 15,425, 17,068 |
| Both | 16,375, 14,807 |

The first guess was a symmetric livelock, which wait-die cures. It barely helped. Counting outcomes showed 3,009 commits refused for a lock
and 20,480 successful prepares: each doomed retry took read locks on eight partitions before it met the lock that would refuse it, and those
read locks kept out the writer it was waiting for. Trying the contended part first makes a doomed retry hold nothing. Wait-die was removed.

The second guess was the 5,373 abort records that the run left, one for each abort that found nothing prepared. Writing them only when a prepare
may still be in flight changed no timing, and was kept because it is less state.

Reads can starve too: under steady two-phase inserts, a seller's range always holds some lock. A refusal now tells the reader which locks
existed, and the retry ignores later ones. Those transactions had not committed when the read began, so the read is still linearizable.

A stock count that every order decrements conflicts with every other order if its value is validated. But the client has learned only
"1 row changed". So the commit evaluates the update again and checks that, unless the transaction has read the row.

## Faults found by reading

- An empty route lookup was taken to mean that the table group was dropped, and a lock whose primary is dropped counts as aborted. The
  directory can have gaps, so this could have discarded committed writes. It now takes a linearizable catalog read.
- Even a real drop lost data: a router commits and dies, the primary's table is dropped with the commit record, and a lock in another
  table is then resolved as aborted. `DROP TABLE` now finishes such transactions first.

## Lock lookup

Each key was first searched for in every prepared fragment. That was 20% of store CPU while the benchmark preloaded with multi-row inserts.
A map of key hashes now rules out most keys with one lookup.

## Reservations and errors

A commit that has been blocked for 500 ms **reserves** the keys that it writes, in the memory of their leaders. Until it commits, fails, or sends
nothing for 500 ms, they refuse to prepare other commits' reads of those keys, unless those commits were blocked earlier. A partition keeps the
8 oldest reservations, each with the commit's first 256 rows and the keys whose locks blocked it, up to 512 keys.
A write that changes nothing is prepared as a read. Once that has happened to a reserved key, the reservation also refuses to prepare writes of that key that may leave
it unchanged, also through a unique index. The router retries them.

If a prepare fails with an SQL error and the transaction has scanned, the router validates and locks all reads, and evaluates the mutations again, before it reports that error.

## The budget of a commit

Each request of a commit carries a budget, and a store refuses one that writes or reads more. The prepares share the transaction's
[limits](../docs/sql.md#limits) by their estimated sizes, and the primary gets the rest. A part that exceeds its share is sent again with a larger one,
at last alone. So error 1197 does not depend on the partition boundaries.

Stores hold the keys of prepared writes in memory, and all but large rows. A router therefore keeps at most 80 MiB of commits over 256 KiB prepared at once; further ones wait, and get
1213 at their timeout. A store applies large requests in parallel up to 3% of `--memory`, and beyond that one at a time.

## The timeout of a large commit

A commit gets 0.25 s more for each 512 KiB, and 1 s more for each 65,536 keys that it validates. One of over 64 rows gets at least 0.25 s more for each 32
that are not plain inserts, up to 8 s, because their stored rows may be large. One that spans more than 32 partitions renews its timeout
with each prepare, for at most 6 s more. Each page of a scan has its own timeout.
