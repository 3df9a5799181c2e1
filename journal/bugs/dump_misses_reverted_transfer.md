# A successful dump held half of a transfer that was reverted

- **Found by:** A model that did not write the code, running `mariadb-dump --single-transaction` beside transfers of one constant amount.
- **Symptom:** 20 of 72 successful dumps had a total that never existed; at 55885d9, 21 of 76. With random amounts, 508 of 509 dumps failed and none was wrong.
- **Cause:** `ReadSet.IsUnchanged` compared each read at a time of its own. Rows that change back and forth can pass every comparison.
- **Fix:** The validation now proves one instant (`kvclient/readset_validation.go`):
  1. Each comparison takes a change cursor. A following round asks every partition whether a compared key was written since. If none was, all reads were current at the start of that round.
     Otherwise those reads are compared again. Comparisons that all saw one state of one partition need no such round.
  2. A long comparison stops every 25 ms for a round that advances the cursors. A store's log of changes may hold only 64 KiB of keys, so writes to another table of the group would expire them.
  3. A read that is still reported after three comparisons is compared on a snapshot. That covers writes that a filter rejects, unused columns, and lost logs.
     Before cluster version 3, which has no snapshots, a commit validates up to 250,000 such keys.
- **Failed attempt:** A commit for small reads at cluster version 3 too. Prepared increments starved it: a query took 3.7 s, against 0.4 s on a snapshot.
- **Rejected:** Cursors alone cannot pass a range that is written all the time. A snapshot for every query would delay the writers of other tables without need.
- **Result:** Beside a transfer that one session makes and reverts, 22 of 39 successful dumps were wrong before. After the fix, none of 43 was, on stores of this and both earlier releases; the other 913 failed.
  Every dump of an unwritten table of 400,000 or 600,000 rows succeeded beside the inserts that were tried into another table of its group, on stores of all three releases,
  and on stores of this release and 55885d9 also beside splits and killed stores.
- **Cost:** All times are from single runs on an overloaded machine.
  - A query whose ranges are written all the time, without changing its result, compares them up to four times and delays their writers briefly. A filtered count beside checkouts took 414 ms instead of 174.
  - Before cluster version 3 such a query can get 1213: one of 6 small ones did, and every dump with `--where` of 600,000 rows beside inserts that it rejects.
    So can a large dump whose partitions get over 64 KiB of other keys between two rounds three times. Statements of 2,000 rows [cause that](large_dump_fails_during_upgrade.md).
- **Test:** `TestRetainedValidation` in `kvclient`, for each cluster version.
