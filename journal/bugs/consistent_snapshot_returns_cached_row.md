# A query under WITH CONSISTENT SNAPSHOT returned an outdated cached row

**Found by** a model that did not write the code, with a transfer between an `INSERT ... SELECT` of one account and a sum of both.

**Symptom.** The sum was 230 instead of 200. Only the `COMMIT` got 1213.

**Cause.** A query is validated against the reads that queries have sent to the stores. A row that a write has read by key, or that a lock has returned,
comes from the transaction's cache, and was never added to that set.

**Fix.** `Transaction.retainChecks` adds these rows before each validation, also under `LOCK TABLES`.
The ranges that a write scans are not cached, so no query returns them. `COMMIT` checks them as before.

**Failed attempt.** Adding every cached key gave 1213 without any concurrent write: the validation of a local unique index entry reads its row instead. These entries are skipped.
So are written and incremented rows. With them, another model saw 270 of 800 checkouts get 1213 (`snapshot_query_fails_after_shared_decrement`), and point queries take over 1 s after 20,000 inserts (`snapshot_query_rereads_written_keys`).

**Rejected.** Attaching the set to a write's context misses the rows of lock responses, and keeps the discarded attempts of a locking scan. It was not built.

**Cost.** One more read of each such row at the next query. They count against the limit of 250,000 pages and keys.

**Test.** `test/rowlocks/testdata/hotsplit/consistent_snapshot.txt`.
