# READ COMMITTED returned an overwritten row, and committed

**Found by** a model that did not write the code, by reading the transaction's row cache.

**Symptom.** After its first write, a transaction read a price that had been changed since its earlier read, stored it, and committed.

**Cause.** Queries after the first write used the cache of the serializable transaction, and locking the row later dropped the check that would have failed the commit.
That also left such a query free to show two states.

**Fix.** Every plain query under `READ COMMITTED` is validated by itself, like an autocommit query, and sees the transaction's writes (`unvalidatedReader`). The rule
that a lock replaces an earlier read is deleted.

**Cost.** A repeated read asks the store again. If a write has read a row without a lock, in a subquery or a join, and that row changes, the transaction gets 1213 even if it locks the row later.

**Test.** `test/rowlocks/testdata/mysql/readcommitted.txt`, which also runs on MySQL, and `hotsplit/duplicates.txt` beside it;
`TestQueryWithOwnWritesShowsOneState` in `internal/kv/kvclient`.
