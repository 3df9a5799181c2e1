# A write got 1062 from a unique index that never existed

**Found by** a model that did not write the code, by updating an unindexed column beside a `CREATE UNIQUE INDEX` that fails.

**Symptom.** An autocommit range `UPDATE`, upsert or `REPLACE` of a row that already had a duplicate in an unfinished local index got 1062, not 1213.
So did `COMMIT` with `hotsplit_check_inserts = OFF`. Nothing was applied. 55885d9 has it for the range update.

**Cause.** The router checks only the index entries that a write changes. A commit sends each row of a table with a unique local index as a delete and a put,
so the store also adds the unchanged entries, and met the other row's. Global indexes were not affected, because only the router derives their entries.

**Fix.** `Transaction.Commit`, through which every such write passes, converts a store's 1062 into 1213 if it names an index that is not public. All releases
name the index alike in the message. Requests and log entries are unchanged, so the fix needs no cluster version.

**Rejected on reading the code.**

- Converting every 1062 of such a commit hides a real duplicate primary key in another table.
- Checking unchanged entries at the router also refuses an `UPDATE` by key, which succeeds.
- A plain put for a row whose unique entries are unchanged lets more writes succeed, but not one that changes another unique index, so it needs the conversion too.

**Cost.** These writes of a duplicate row are still refused until the failed index is dropped.

**Test.** `TestCommitDefersDuplicateInUnfinishedIndex` in `kvclient`.
