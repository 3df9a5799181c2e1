# update_or_create with a subquery gets 1213

**Open.**

- **Found by:** A model that did not write the code, racing the get-or-create calls of ORMs.
- **Symptom:** 70 of 160 calls of `filter(seller__in=queryset).update_or_create(...)` raised 1213. None did at 55885d9, or with a join as the filter.
- **Cause:** [A statement whose subquery has read a row](bug-duplicate_key_drops_check_of_nonempty_read.md) stays checked after error 1062, also in the empty range of its outer table.
- **Fix:** None was tried. It must tell the outer table's ranges from the subquery's. The change that caused this stays, because it ended a wrong answer, and this error can be retried.
- **Test:** `TestUpdateOrCreateWithSubquery` in `test/rowlocks`, as a known issue.
