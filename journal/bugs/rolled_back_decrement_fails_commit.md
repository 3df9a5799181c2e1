# A decrement that was rolled back to a savepoint failed the commit

**Found by** a model that did not write the code, with the nested transactions of ORMs beside a sale.

**Symptom.** 100 of 100 commits got 1213, although they had read nothing.

**Cause.** Undoing the write made the commit check the whole old row, while the lock stayed shared with other decrements.

**Fix.** The commit, or the next use of the row, takes the exclusive lock and checks only that the update still changes the row.

**Cost.** Such a commit waits for the open decrements of the row.

**Test.** `test/rowlocks/testdata/hotsplit/decrement_savepoint.txt`.
