# History on demand

## Problem

Beside 300 requests/s, none of 30 two-query reports committed and every dump failed, because stores kept only the newest row. A reader needs
the rows of one timestamp for an hour, through leader changes, splits, merges and moves, and orders must not pay while nobody reads.

## Layout

A prototype measured these CPU µs for each replica, with compaction, on a busy machine.

| Layout | Order insert | Update | |
|---|---|---|---|
| Newest row only | 14 to 15 | 15 to 18 | |
| Version in the key | 14.6 | 22.1 | Rewrites all stored data, and changes the comparer and the filters |
| Undo records | 23.5 | 26.7 | Chosen, and written only while a reader has a lease |

`storage.Iterator` merges rows with their undo records, so point reads, scans, top-N and aggregates have no code of their own for the past.
A partition without a write above the timestamp reads as before, with its caches.

`go test ./internal/kv/statemachine -run xxx -bench 'ScanAtTimestamp|RecordHistory' -count 3`, on four CPUs that a simulation also used, with files in memory:

| Case | Three runs |
|---|---|
| Apply an order, without and with undo records | 23.9, 25.2, 26.2 µs; 26.8, 29.6, 36.0 µs; one allocation in both |
| Scan 10,000 unchanged rows | 12.0, 12.8, 14.2 ms |
| The same, all updated since | 17.2, 19.3, 21.1 ms |
| The same, one row with a million versions | 3.4, 4.4, 4.6 ms |

The competing load varied, so the cases are not comparable. They show only that the number of versions does not matter: after six steps the iterator seeks.

## Who records

A write without an undo record ends every older snapshot of its partition. So a new leader must know of the readers before its first write.

| Option | Verdict |
|---|---|
| Leases only in the leaders' memory | A restart or move loses the snapshot before the next renewal |
| Record for a minute after each start or election | Every move of a sale would pay, without any reader |
| A log entry for each lease | 60,000 entries for one dump |
| Recording is replicated state, which only an entry ends | Chosen. A lease on spans costs one entry for each partition |
| Raft batches carry a lease on the whole cluster | Chosen, because idle partitions get no entry. A candidate has it with its first vote |

Passing on only the remaining time would never end, since each hop adds its latency. A renewal therefore has a version.
A leader deletes nothing until it has had its term and descriptor for one lease, by when every reader has reached it.

A merge first took the higher horizon. A written neighbour without readers would then end a seller's snapshot, so horizons are kept by span.

An ingest excises one span. A replica that a copy replaces therefore deletes its undo records first, and after a crash may have less history than its peers.
That can cause only an error, so checksums omit history.

## Wrong guesses

The first iterator took a key's value from the row whenever no record was above the timestamp. A key that was deleted earlier has records and no row,
and got its neighbour's value. Both model tests failed on their first seed.

## Open

- A store proposes at most 32 deletions a second, because Pebble sorts a memtable's range deletions again after each. That limit is reasoned, not measured.
- A scan steps over the keys that were inserted after its timestamp, so an old list of a hot seller costs as much as those inserts.
- A restart of all stores at once loses the leases. The next write to a partition that was not yet recording ends its snapshots with an error.
- A partition that was read records for at least a minute after any split, move or election. The cost of that in a sale is not measured.
