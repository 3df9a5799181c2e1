# A router with an old catalog answered without asking a store

- **Found by:** A model that did not write the code, comparing the answers of a paused or cut-off router after 22 kinds of schema change.
- **Symptom:** After `MODIFY v INT`, `v BETWEEN '5' AND '100'` missed an acknowledged 50. `LIMIT 0` found a dropped table, and `WHERE 1 = 0` returned the old columns: 35 of 40 times, and 38 of 40 at 55885d9.
- **Cause:** Only a store refuses an old table version, and these plans sent no request. [The earlier fix](stale_router_misses_widened_key.md) covered only keys that a type excludes, and values that a write refuses.
- **Fix:** A statement that has sent no request, or has skipped an empty key range, reads a probe key of each of its tables before it returns. So does one that fails to compile, and a query that refuses a value.
- **Cost:** One read for each table of such a statement, from the table's first partition. The statement gets 1213 while that partition is unavailable.
- **Tests:** `TestValidation/StatementWithoutRequest` in `sqlengine`, and `TestBuildPlanLeavesOtherStatementsToTheEngine` in `fastpath`.
