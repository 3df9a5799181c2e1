# A merge that undid a split lost the right piece's row locks

Found by a model that did not write the code, which held row locks on real processes across splits, merges and moves.

**Symptom.** Another session could lock a row that a transaction held, whose `COMMIT` then got 1213. Validation kept the data correct.

**Cause.** A leader fetches the locks of other stores once for each term and end of its span. If the left piece had no request between a split and the
merge, both were as before the split, so it fetched nothing.

**Fix.** A fetch also records the count of the replica's merges. Clearing the record in the merge would race with a fetch in progress.

**Cost.** None beyond the fetch that other merges already make.

**Test.** `TestLeaderFetchesLocksAfterMergeThatUndoesSplit`.
