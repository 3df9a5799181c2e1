# A joined UPDATE misses an equality that MySQL derives

- **Found by:** It is what remains of [the misjudged constant table](joined_update_misjudges_constant_table.md), whose entry has the finder and the attempts.
- **Symptom:** If the statement reads an assigned column, and a condition such as `NOT b.id <> 2` fixes a key, it can store other values than MySQL.
- **Cause:** MySQL rewrites the condition to an equality and then reads that table first.
- **Failed attempt:** Refusing the statement whenever a possible rewrite would change its result. That refused about a quarter of the statements in `TestJoinedUpdatesWithRewrittenConditions` (48 to 55 of 200 for each seed; the test allows 19), and ordinary conditions such as `b.id BETWEEN 1 AND 100`, which the manual promises to accept.
- **Fix:** `EXPLAIN` of 75 conditions showed which ones MySQL makes constant. `scalar/normalize.go` applies those rewrites to the typed conditions with the bound values, so the plan is not cached. It replaces the overestimate.
- **Wrong guess:** One stage. MySQL folds by column types and equalities only after it has simplified the outer joins.
- **Not copied:** Folding by the rows of a subquery or by equalities on columns that are no integers, and computed constants inside `OR`, as in `(b.id = a.j - 1 AND a.j = 3) OR b.id = 2`.
- **Cost:** A statement with a subquery or a function of a column in a condition gets 1235 if its result needs a constant table, because the analysis of those is not certain.
- **Test:** `TestJoinedUpdatesWithNormalizedConditions` in `test/conformance`.
