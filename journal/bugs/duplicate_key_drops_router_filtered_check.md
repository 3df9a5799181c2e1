# Error 1062 still excused a scan whose condition the router evaluates

**Found** by a model that did not write the code, which repeated [the first case](duplicate_key_drops_unrelated_checks.md) with a JSON condition.

**Symptom.** A transaction saw no paid order, then a paid one, got 1062 for an open order, and committed.

**Cause.** The check of an empty scan was dropped if the duplicate matched the stores' filter, which lacks the router's conditions.

**Fix.** The check stays, and expects exactly the duplicates. Any other new row in the range fails the commit, and so does a later change of a duplicate.

**Test.** `duplicates_router_filter.txt` in `test/rowlocks`.
