# A READ ONLY transaction with one list failed COMMIT

**Found by** a model that did not write the code, by inserting a row between the query and `COMMIT`.

**Symptom.** Error 1213 after a list through a global index, with a filter at the router, or of `seller_id IN (1, 2)`.

**Cause.** A scan without a limit at the stores did not run as a list in a transaction. The rows of a global index are read after the list and in
other partitions, and the third query is sorted at the router, so neither could be proven at a list's instant when `COMMIT` came.

**Fix.** Such scans run as lists. The first query of a read-only transaction is validated when it ends, as in autocommit, and one with a list is
repeated for up to 1 s if that fails. `COMMIT` then checks only the later reads. A transaction that has taken a row lock is always validated by its commit.

**What remains.** A read after the list cannot be proven if its partition has changed its leader, because only the leader has a log of changes.
Logs on followers would cost every write of every partition. `TestReadOnlyTransactionListsBusySeller` reads the items again, and may repeat that transaction.
Queries whose rows change in every attempt were [fixed later](read_only_busy_query_fails_commit.md).

**Cost.** The first query's result is held back, and needs one more round trip if it spans partitions.

**Tests.** `TestReadOnlyTransactionCommitsItsOnlyQuery` in `test/clients`; `TestFirstReadOnlyQueryIsRepeatedUntilConsistent` in `kvclient`.
