# A joined UPDATE misses an equality that MySQL derives

- **Found by:** It is what remains of [the misjudged constant table](joined_update_misjudges_constant_table.md), whose entry has the finder and the attempts.
- **Symptom:** If the statement reads an assigned column, and a condition such as `NOT b.id <> 2` fixes a key, it can store other values than MySQL.
- **Cause:** MySQL rewrites the condition to an equality and then reads that table first.
- **Failed attempt:** Refusing the statement whenever a possible rewrite would change its result. That refused about a quarter of the statements in `TestJoinedUpdatesWithRewrittenConditions` (48 to 55 of 200 for each seed; the test allows 19), and ordinary conditions such as `b.id BETWEEN 1 AND 100`, which the manual promises to accept.
- **Fix:** `EXPLAIN` of 75 conditions showed which ones MySQL makes constant. `scalar/normalize.go` applies those rewrites to the typed conditions with the bound values, so the plan is not cached. It replaces the overestimate.
- **Wrong guess:** One stage. MySQL folds by column types and equalities only after it has simplified the outer joins.
- **Review:** A wider grammar still gave results of no MySQL plan, in 38 of 600 statements. Variables were folded before the outer joins were simplified, and a row subquery counted as equalities; both now follow MySQL.
  The others had an `OR` whose operands MySQL merges or drops: `id = 2 OR id = '2'`, contradictions on strings, uncorrelated subqueries. Those get 1235 if they could fix a unique key, which leaves 0 of 1,200.
- **Semijoins:** Looking for constants only in each table's own conditions missed `b.id IN (SELECT 2 FROM c)` and five similar forms. The subquery's conditions are now added to the statement's, as in MySQL.
- **Cost:** A statement with a subquery or a function of a column in a condition gets 1235 if its result needs a constant table, because the analysis of those is not certain.
- **Test:** `TestJoinedUpdatesWithNormalizedConditions` in `test/conformance`.
