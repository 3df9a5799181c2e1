# A READ COMMITTED query showed half of a transaction after its own increment

**Found by** a model that did not write the code, by reading how lock upgrades meet the validation of queries, and scripting that interleaving.

**Symptom.** `SUM(quantity)` over two keys returned 229, not 199, when a transfer between them committed during the query.

**Cause.** The query read one row from the store, waited for the exclusive lock of the other, and took that row from the lock response. Its read set had one read, so nothing was validated. A snapshot had the same fault.

**Fix.** An attempt that upgrades a lock is repeated. On a snapshot it first upgrades all increments of the transaction, so that a large query is repeated only once.

**Cost.** Such a query runs twice.

**Tests.** `decrement_readcommitted_transfer.txt` and `decrement_readcommitted_snapshot.txt` in `test/rowlocks`.
