# A READ COMMITTED query showed half of a transaction after its own increment

**Found by** a model that did not write the code, by reading how lock upgrades meet the validation of queries, and scripting that interleaving.

**Symptom.** `SUM(quantity)` over two keys returned 229, not 199, when a transfer between them committed during the query.

**Cause.** The query read one row from the store, waited for the exclusive lock of the other, and took that row from the lock response. Its read set had one read, so nothing was validated. A snapshot had the same fault.

**Fix.** An attempt that upgrades a lock is repeated. Before a query on a snapshot sends its first row, it upgrades the increments within its extents.

**Failed attempt.** The first upgrade on a snapshot upgraded all of the transaction's increments. Another model showed that the query then waited for
tables that it did not read (`large_query_locks_unread_increments`), and got 1213 if it had already sent rows (`streamed_query_after_increment_gets_1213`).

**Cost.** Such a query runs twice. At first a streamed query also [locked increments outside its key range](streamed_query_locks_excluded_increment.md).

**Tests.** `decrement_readcommitted_transfer.txt` and `decrement_readcommitted_snapshot.txt` in `test/rowlocks`.
