# A READ ONLY transaction saw half of a transfer

- **Found by:** A model that did not write the code, with a checker of recorded transactions.
- **Symptom:** The transaction read an account's name, then another seller's balance after a transfer, and then the first account's old balance.
- **Cause:** A read by key caches the whole row, but checks only the columns that it used. A query of other keys moved the snapshot after comparing those, and the cache kept the others.
- **Fix:** Before a snapshot is replaced, the rows with unchecked columns leave the cache.
- **Cost:** One more read of such a row, if it is used again.
- **Test:** `TestSnapshotTransactions/widening`.
