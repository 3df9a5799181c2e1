# After 64 bounds a key equality was ignored, and DELETE removed other sellers' rows

**Found by** a model that did not write the code, which tried to break the fix of [wide row comparisons](row_comparison_ignores_kill.md). No release had it.

**Symptom.** `DELETE ... WHERE id > -1 AND ... AND seller_id = 2` deleted the rows of all sellers.

**Cause.** That fix left conditions beyond 64 out of the key ranges, and to the filter. But the filter omits the equalities on leading key columns, which the ranges had always implied.

**Fix.** An equality at the top level of the condition always enters the ranges. The filter omits no other condition.

**Test.** `TestValidation/EqualityAfterManyBounds` in `internal/sql/sqlengine`.
