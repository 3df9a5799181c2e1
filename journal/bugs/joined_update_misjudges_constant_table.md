# A joined UPDATE deferred the table that MySQL reads first

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** With `WHERE c.id = 2 AND (o.seller, o.id) IN ((1, 1))`, `SET o.subtotal = c.amount, o.total = o.subtotal + 10` read the old subtotal. MySQL and 55885d9 read the new one.
- **Cause:** [An unreleased fix](joined_update_reads_assigned_value.md) assumed that only a plain equality makes a key constant. MySQL also rewrites `NOT id <> 1`, `id IN (SELECT 1)`, `id = c.id - 1` and more. The fix also took `LIMIT 1 OFFSET 1` for a constant table.
- **Fix:** The plans are listed for the columns that are certainly constant, and again for an overestimate. If they differ, the statement gets the result of 55885d9 if one of them gives it, and else 1235. A derived table with an offset is not constant.
- **Continued in:** [the rewritten equality](joined_update_misses_rewritten_equality.md).
- **Tests:** `TestJoinedUpdatesWithRewrittenConditions` in `test/conformance`. `TestUpdateJoinedToRewrittenEquality` is expected to fail.
