# A large query got 1213 beside bulk inserts of other sellers

**Found by** a model that did not write the code, which summed one seller's 30,000 rows while four clients inserted batches of 20,000 for others.

**Symptom.** 5 of 10 reports failed after 10 s. The fix of [large queries](large_query_shows_half_a_transaction.md) had caused it.

**Cause.** A pin waited for every prepared write of its partition, and such a commit stays prepared for longer than a hold of 250 ms.

**Fix.** Only prepared writes in the query's ranges count, and a read outside those ranges starts the query again, also within a pinned partition.
Each failed attempt doubles the next hold, up to 800 ms.

**Tests.** `TestPinWaitsOnlyForPreparedWritesOfItsKeys` in `store`, and `TestSnapshotCoversOnlyReadsWithinItsSpans` in `kvclient`.
