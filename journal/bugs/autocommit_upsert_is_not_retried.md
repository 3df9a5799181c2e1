# An autocommit upsert got 1213 without a retry when its duplicate was deleted

- **Found by:** A model that did not write the code, running an upsert with `id = LAST_INSERT_ID(id)` beside deletes of its row. 39 of 453 upserts failed.
- **Cause:** `updateDuplicate` created its own 1213 when the duplicate had disappeared, and `RunTransaction` retries only its conflict error.
- **Fix:** It returns that conflict error. A batched statement retries only the current batch, which has its own transaction.
- **Other 1213s, unchanged:** A limited write has already repeated its search 10 times, or exhausted the budget of its watch. An unbatched `LOAD DATA` cannot read its file again. A duplicate in an index that is being built lasts until the build ends. A deadlock is reported, as in MySQL.
- **Test:** `TestUpsertIsRetriedAfterDeleteOfDuplicate` in `internal/sql/sqlengine`.
