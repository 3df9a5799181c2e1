# `READ COMMITTED` returned a stale column of a row that the transaction had decremented

**Found** by a model that did not write the code, which tried to break the fix of [stale rows](read_committed_returns_stale_row.md).

**Symptom.** After its own `quantity = quantity - 1`, a transaction missed another's acknowledged `view_count = view_count + 1`, and its `COMMIT` got 1213.

**Cause.** A written row was served from the value at lock time, but increments share their lock.

**Fix.** Under a shared increment lock, a query that uses none of the assigned columns reads the stored row. That costs one read.

**Test.** `decrement_readcommitted.txt` in `test/rowlocks`.
