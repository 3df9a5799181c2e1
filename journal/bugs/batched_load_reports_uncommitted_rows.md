# A batched LOAD DATA reported rows that it had not committed

- **Found by:** A model that did not write the code, failing a batched load whose `SET` clause had a subquery. The error reported 20,000 loaded records, and the table had none.
- **Cause:** A load that read a table wrote its batches to the statement's transaction, but counted them as committed.
- **Fix:** `LOAD DATA` and `INSERT ... SELECT` share `batchWriter`, which gives each batch a transaction and counts it after the commit. Every later error carries the count.
- **Cost:** The subqueries of a batched load are no snapshot, and one on the target table gets 1235. MySQL refuses that in every load.
- **Test:** `TestEngine/BatchedLoadWithSubquery` in `internal/sql/sqlengine`.
