# A large DELETE with ORDER BY got 1213 beside bulk updates of other rows

- **Found by:** A model that did not write the code, on real processes, after the [limit of three rounds](ordered_delete_never_ends_beside_inserts.md).
- **Symptom:** Four clients each kept updating 14,500 rows of a table of 315,000. `DELETE ... ORDER BY created LIMIT 100`, which chose none of those, got 1213
  in 4 of 4 runs, after 27 to 39 s.
- **Cause:** The watches reported every written row that matched `WHERE`. The router read that backlog under the range lock, which a writer aborts after 1 s,
  and so went on until the watches' row limit.
- **Fix:** A statement that has as many rows as its limit adds "sorts before the last of them" to the watches' filter. The chosen rows are validated by key, so no later
  row can enter the result. Each poll of a watch replaces its filter at the store.
- **Result:** 4 of 4 statements succeeded, in 4.8 to 7.1 s, and no update failed (4 CPUs). They read no row under the lock.
- **Failed attempt to reproduce:** Updates of the same seller wait for the 10,000 row locks of the first search, and so leave no backlog.
- **What remains:** The rows that change during the second search are still read, without the lock. An `ORDER BY` that starts with an expression, an `ENUM` or a `JSON` column narrows nothing,
  and neither does a search that found fewer rows than its limit. Those can still reach the documented row limit.
- **Tests:** `TestLargeWriteIsSerializable/BulkUpdateOfLaterRowsIsNotRead` in `sqlengine`; `TestOrderBoundAcceptsPrecedingRows` in `query`.
