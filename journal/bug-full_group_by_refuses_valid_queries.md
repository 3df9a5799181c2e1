# ONLY_FULL_GROUP_BY refused queries that MySQL accepts

- **Found by:** A model that did not write the code, testing the new check against MySQL 8.4. No release has the bug.
- **Cause:** The check covered clauses that MySQL drops first: the grouping of `EXISTS`, the `ORDER BY` without `LIMIT` of a subquery or of an operand of a set operation, and a `DISTINCT` that
  `GROUP BY` makes redundant. It compared the spellings of functions, and knew only comparisons to reject NULL.
- **Fix:** Those clauses are skipped, synonyms are canonicalized, and each strict function, such as `LIKE`, rejects NULL.
- **Not changed:** `IN (SELECT b ... GROUP BY a)` is refused. MySQL drops the `GROUP BY` there, so accepting it would return other rows than MySQL does.
- **Test:** `full_group_by.sql` in `test/conformance/testdata`.
