# A READ ONLY transaction committed half of another transaction

**Found by** a model that did not write the code, by deleting an order and lowering its seller's count between a list and its subquery.

**Symptom.** The transaction read the new count and then the deleted order, and `COMMIT` succeeded. The fix of [read-only lists](read_only_list_fails_commit.md) had caused it.

**Cause.** The transaction cached all 512 rows that the list had prefetched. The query was validated at a later instant, by only the rows that it had used, and a read from the cache was not validated.

**Fix.** A row is cached when the scan returns it. Any other row is read from its store, and validated like every read.

**Test.** `TestReadOnlyTransactionReadsNoPrefetchedRowOfItsList` in `kvclient`.
