# A joined UPDATE misses an equality that MySQL derives

- **Found by:** It is what remains of [the misjudged constant table](joined_update_misjudges_constant_table.md), whose entry has the finder and the attempts.
- **Symptom:** If the statement reads an assigned column, and a condition such as `NOT b.id <> 2` fixes a key, it can store other values than MySQL.
- **Cause:** MySQL rewrites the condition to an equality and then reads that table first.
- **Failed attempt:** Refusing the statement whenever a possible rewrite would change its result. That refused about a quarter of the statements in `TestJoinedUpdatesWithRewrittenConditions` (48 to 55 of 200 for each seed; the test allows 19), and ordinary conditions such as `b.id BETWEEN 1 AND 100`, which the manual promises to accept.
- **Open:** Copying the rewrites was not tried: they depend on bound values, and their list is open-ended.
- **Test:** `TestUpdateJoinedToRewrittenEquality` in `test/conformance` has the expected failure.
