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
- **Open:** No fix was tried. A transaction that waited at the gate would keep its earlier rows locked meanwhile, which can include a hot one.
- **Test:** `TestOnlyTheFirstRequestForManyLocksWaits` in `store` has the expected failure.
