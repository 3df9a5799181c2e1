# A READ ONLY transaction that read a row and then joined a list failed COMMIT

**Found by** a model that did not write the code, with such transactions beside inserts for the same seller. 8 to 18% got 1213, although the row was unchanged.

**Cause.** There were two. All reads of a partition were checked from the earliest of their cursors, so a joined row that was written between the two
statements counted as changed. And a later query ran [as in autocommit](later_joined_list_shows_half_an_update.md) only if its list could omit rows. After
any other list, a joined row in another partition could not be proven, so the commit validated the busy range.

**Fix.** The reads that seem changed at a list's instant are checked again, each from its own cursor. A query that reads outside its list's partitions also runs as in autocommit.

**Result.** With 8 readers and 4 writers for 5 s, failed commits went from 55 of 491 to 9 of 695; one run each. In a further run, with the join in the seller's partition,
all 9 failures were at the split of the seller, which starts new logs of changes.

**Rejected.** Comparing the first row's value at `COMMIT` needs no log, but the row may have had another value at the list's instant.

**Cost.** Such a query runs twice. A failed check takes one more round trip.

**Test.** `TestReadOnlyJoinAfterPointReadCommitsBesideInserts` in `kvclient`.
