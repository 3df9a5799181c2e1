# A large READ ONLY transaction failed after a change of a row that it had not read

- **Found by:** The project's own known issues.
- **Cause:** Reads past 16 MiB, or half the router's memory, were not recorded. To widen its snapshot, the transaction compared all rows of it.
- **Fix:** Those reads go to a temporary file, under the quota of sorts and joins, and are compared in batches. A scan's check is written when its query ends, because the scan still extends it.
- **Rejected, by reasoning:** Widening to all tables just before the limit needs no file, but costs a barrier and the whole cluster's history for each large report.
- **Cost:** The file, and a widening reads each of those keys again.
- **Limit:** If the file cannot be written, or one query has over 16 MiB of unwritten scan checks, the old comparison applies.
- **Tests:** `TestSnapshotTransactions/unread` in `sqlengine`, `TestSpilledChecksAreThoseOfEndedQueries` in `txn`.
