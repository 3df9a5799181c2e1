# A bulk write after a row lock is not paced

- **Found by:** A model that did not write the code, running concurrent bulk inserts with and without an earlier insert in their transactions.
- **Symptom:** 400 clients each inserted 1,000 rows of one seller in a transaction, for 15 s, on 2 CPUs that they shared with the cluster. One transaction alone is not slower after a lock. Each entry is one run:

  | Build | First statement | Committed | Failed at `COMMIT` |
  |---|---|---|---|
  | 3f2b554 | The bulk insert | 62 | 90 |
  | 3f2b554 | An insert of one row | 2 | 353 |
  | 55885d9 | The bulk insert | 29 | 154 |
  | 55885d9 | An insert of one row | 18 | 416 |

- **Cause:** The [lock gate](../overload.md#bulk-inserts-under-row-locks) holds neither a request for one lock nor any request of an owner that has a lock. So all these transactions start, and time out in their commits.
- **Fix:** The router marks a request for at least 16 keys, and over twice as many as its transaction holds. It waits at the gate like a first request. The earlier rows stay locked meanwhile, so a transaction whose lock had a queue is exempt: that lock already limits the concurrency.
- **Result:** The second load for 12 s on 4 CPUs of a busy machine, in two alternating runs: 309 and 604 transactions failed at `COMMIT` before, and 0 and 188 after. 904 and 336 committed before, and 546 and 885 after, which is within that machine's noise.
- **Tests:** `TestOnlyTheFirstRequestForManyLocksWaits` in `store`; `TestOnlyTheFirstLargeLockRequestStartsBulkWrite` in `txn`.
