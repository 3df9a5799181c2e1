# SKIP LOCKED returned a row twice, or out of order

**Found by** a model that did not write the code, with a model checker and a job queue whose times changed.

**Symptom.** Of 1,971 committed results, 281 had a job twice and 604 more broke their `ORDER BY`.

**Cause.** Candidates come from unvalidated pages. A locked row was accepted anywhere in the range, at the position of its candidate.

**Fix.** `unlockedRead` emits each key once, at the position of its locked value. A row that has moved before the last emitted one is omitted.

**Failed attempt.** Dropping every row whose sort values had changed locked a job without returning it.
The first fix read several keys or ranges in ascending order under `DESC`, which the model checker found.

**Test.** `TestValidation/SkipLockedBesideMovedRow` and `SkipLockedDescending` in `internal/sql/sqlengine`.
