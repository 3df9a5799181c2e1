# A successful dump holds half of a transfer that was reverted (open)

- **Found by:** A model that did not write the code, running `mariadb-dump --single-transaction` beside transfers of one constant amount.
- **Symptom:** 20 of 72 successful dumps had a total that never existed; at 55885d9, 21 of 76. With random amounts, 508 of 509 dumps failed and none was wrong.
- **Cause:** `ReadSet.IsUnchanged` compares each read at a time of its own. Rows that change back and forth can pass every comparison.
- **Fix:** None was built. `validateChangedReads` gives other queries one instant, but by a commit, whose locks and size limits do not suit a dump.
- **Left to try:** Let each comparison take a change cursor, and repeat it for the reads that a following round finds written. A cursor that expires in a long comparison must not fail the dump of an unwritten table.
- **Test:** `TestRetainedChecks` in `kvclient`, as a known issue.
