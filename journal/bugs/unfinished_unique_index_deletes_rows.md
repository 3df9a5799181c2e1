# A unique index that never existed deleted and skipped rows

**Found by** a model that did not write the code, by writing beside a `CREATE UNIQUE INDEX` that fails.

**Symptom.** `REPLACE` deleted other rows, and `INSERT IGNORE` and upserts dropped their own.

**Cause.** Duplicates were resolved in indexes that were not public.

**Fix.** While a table has such an index, the router evaluates its writes, resolves duplicates only in public indexes, and returns 1213 for a duplicate in the
other. Stores apply entries as before, so the fix needs no cluster version, only an upgraded router.

**Cost.** While a unique index is built, autocommit writes of its table read first, and a write that collides in it gets 1213 until the build ends.

**Test.** `TestUnfinishedUniqueIndexDeletesAndSkipsNoRow` in `controller`.
