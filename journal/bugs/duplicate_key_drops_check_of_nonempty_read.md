# Error 1062 removed a check of a query that had returned rows

**Found by** a model that did not write the code, with a checker of recorded client histories.

**Symptom.** `SELECT ... WHERE seller IN (1, 2)` returned one row. Another client inserted a row of seller 2, the transaction's own
insert of it got 1062, the query returned two rows, and `COMMIT` succeeded. A list of primary keys showed part of one `INSERT` in the same way.

**Cause.** The exception for "find or create" applied to each key and key range that had no row, not to the statement.

**Fix.** `BeginStatement` and `EndStatement` group the reads of a query or write. If it has read a row, and has returned, skipped or changed one, or failed
with another error than 1062, its empty ranges and absent keys stay checked. That includes keys from the transaction's cache.

**Rejected.** Either condition alone breaks a "find or create": a join reads the parent row and returns nothing, and `COUNT(*)` returns a row and reads none.
The first version went by the result alone once a row was read, and so still excused an empty result of `HAVING COUNT(*) > 1` or of a condition with a subquery.
The duplicate makes those return other rows than itself, so they now count as having a result. With several table references they
also count as having read a row: the stores evaluate `n < (SELECT COUNT(*) ...)` as the filter `n < 0`, and return none.

**Cost.** One set entry for each empty range or absent key of such a statement. Not timed.

**Test.** `test/rowlocks/testdata/hotsplit/duplicates_partial_result.txt`.
