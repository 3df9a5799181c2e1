# Error 1062 removed the checks of a failed INSERT ... SELECT and of an empty join

**Found by** a model that did not write the code, by reading the earlier fix and running each statement twice in one transaction.

**Symptom.** Around another client's insert and the transaction's own 1062 for it, `COMMIT` accepted two outcomes of one statement:
an `INSERT ... SELECT COUNT(*) + 1` that failed and then succeeded, and a join that returned nothing and then older rows.

**Cause.** A write that failed with 1062 counted as having no result, although its key came from rows. So does a join that returns nothing.

**Fix.** Such a write now keeps its checks if it has read a row. Its own duplicate does not count,
so `INSERT ... SELECT ... WHERE NOT EXISTS` can still lose a race and commit.

The join has [its own fix](duplicate_drops_check_of_empty_join.md).

**Cost.** None beyond the set entries of the earlier fix. Not timed.

**Tests.** `duplicates_partial_result.txt` and `duplicates_find_or_create.txt` in `test/rowlocks/testdata/hotsplit`.
