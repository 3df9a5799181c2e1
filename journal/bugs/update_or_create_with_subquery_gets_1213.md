# update_or_create with a subquery gets 1213

- **Found by:** A model that did not write the code, racing the get-or-create calls of ORMs.
- **Symptom:** 70 of 160 calls of `filter(seller__in=queryset).update_or_create(...)` raised 1213. None did at 55885d9, or with a join as the filter.
- **Cause:** [A statement whose subquery has read a row](duplicate_key_drops_check_of_nonempty_read.md) stays checked after error 1062, also in the empty range of its outer table.
- **Fix:** [Each read belongs to a table reference](duplicate_drops_check_of_empty_join.md). The subquery's reads always stay checked, and its rows no longer count as a result of the statement.
  In a race of 13 Django query forms with 80 calls each, 116 calls raised 1213 before the fix and none after it.
- **Test:** `test/rowlocks/testdata/hotsplit/duplicates_update_or_create.txt`.
