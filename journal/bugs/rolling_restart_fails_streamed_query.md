# A rolling restart fails a query that streams throughout it (partly fixed)

**Found** by a model that did not write the code, which restarted all stores under a slow export of 60 MB, after one write to its partition.

**Symptom.** Error 1213 after 9,000 of 60,000 rows. 55885d9 completed the export, but [not as a snapshot](large_query_shows_half_a_transaction.md).
That wrong answer is the worse bug, so its fix stays.

**Cause.** A pin is a Pebble snapshot, which no restart survives. Once every replica has restarted, the old rows are gone.

**Fix.** The router keeps a digest of the rows that it has sent. It runs the query again on a new snapshot, discards as many rows, and goes on if their digest
is the same. The client then has exactly the result of the new snapshot. Writes to other sellers, other tables or rows that are still to come no longer matter.

**What remains.** If a row that was sent has changed, no state that a store still has agrees with the client's rows, and the query gets 1213.

| Option | Why it was not built |
|---|---|
| A stopping store waits for the last copy of a pin | An export can take hours, and a stop has 5 s |
| A stopping store saves its pins | A Pebble checkpoint cannot be opened at an older sequence number, so it must copy the rows, and only small pins fit into 5 s |
| A restarted store copies the pin from a peer | Not tried. It needs a second database for each pin, with its own cleanup, and a `/ready` that waits for it |
| The router writes the result to a file | Routers have no disk, and a large export outlasts the restart at any speed |

**Cost.** Each streamed row is hashed, which was not measured. After a loss the client gets no row while the sent ones are read again.

**Tests.** `TestQueryResumesOnlyIfSentRowsAreUnchanged` in `kvclient`. `TestStreamedSnapshotBesideARollingRestart` has both cases, the second as a known issue.
