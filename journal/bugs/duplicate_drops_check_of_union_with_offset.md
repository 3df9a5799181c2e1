# Error 1062 removed the checks of a derived UNION with OFFSET, and of the source of an INSERT

**Found by** a model that did not write the code, by reading [the earlier fix](duplicate_drops_check_of_empty_join.md) and running each statement twice in one transaction.

**Symptom.** A derived `UNION ... OFFSET` returned nothing. After error 1062 it returned an older row, and `COMMIT` succeeded.
Under `READ COMMITTED`, `INSERT INTO log SELECT 1 FROM dual WHERE NOT EXISTS (SELECT ... FROM orders)` committed after error 1062 on `orders`.

**Cause.** Only a query block with a result table counted as having matched a row. An operand with only auxiliary tables also adds rows to the `UNION`,
and the `OFFSET` dropped them unobserved. That was a regression of the earlier fix.
A statement's only table reference was never auxiliary, and the target of an `INSERT` is no such reference.

**Failed attempt.** The rows of a set operation counted as matches before its `OFFSET`. That missed a constant operand, as in `SELECT 5 UNION ALL ...`, because the statement had read no row.

**Fix.** Every table of a set operation is auxiliary. So is every table that an `INSERT` reads, other than its target.

**Cost.** These transactions get 1213 at `COMMIT`. Not timed.

**Tests.** `duplicates_auxiliary_table.txt`, `duplicates_set_operation.txt` and `duplicates_insert_source.txt` in `test/rowlocks/testdata/hotsplit`.
