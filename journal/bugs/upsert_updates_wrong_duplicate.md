# An autocommit upsert updated the wrong duplicate

- **Found by:** A model that did not write the code, running an upsert beside a transaction that inserted a duplicate in its first key. No serial order gave the stored rows.
- **Cause:** The upsert read the keys without validation, and its write checked only the key that had matched.
- **Fix:** That shortcut applies only if the first key in which the row can collide has matched. Otherwise the statement's transaction validates all keys.
- **Cost:** Concurrent upserts that match one row by a later key conflict and are retried.
- **Test:** `TestEngine/UpsertBesideNewDuplicate` in `internal/sql/sqlengine`.
