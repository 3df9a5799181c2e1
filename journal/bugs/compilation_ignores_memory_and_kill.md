# Compilation and planning ignored the memory limit and KILL

**Found by** a model that did not write the code, by running contrived statements on a router with 256 MiB and reading its goroutine dumps.

**Symptom.** The router reached 491 to 901 MiB, or still ran 20 s after `KILL QUERY`.

**Cause and fix.** Memory was charged by nodes of the syntax tree, and these steps do far more work than their nodes suggest.

| Statement | Cause | Now |
|---|---|---|
| Thousands of subqueries or `UNION` operands on a table of 1,001 columns | An uncharged expression for each column of each table reference | Charged first, at 400 bytes each |
| `NATURAL JOIN` of 60 such tables | Name searches and join ordering checked no context | They check it. A template has no context, so its compilation stops at the second table |
| 90,000 key ranges that contain a 700-character string | A range had a fixed charge | Its keys are charged, and so are expanded integer ranges. Only the cheapest index keeps its ranges, except with `ORDER BY ... LIMIT` |
| 20,000 times `KEY (a)` | A cubic search for names preceded the limit of 64 | The numbers of columns, indexes and key parts are checked first |
| 20,000 times `CHECK (a >= 0)` | The same search | One pass generates all names |

Eleven more statements were tried after that fix, and two still ran 4 s after `KILL`. `ORDER BY` with one column 20,000 times
examined 40,000 ranges for each repeat. Each of 80,000 `DROP INDEX IF EXISTS` clauses searched 12,000 constraints. Both now use a map.
Only their time differs, so their tests have inputs that take under a second, and about 4e10 comparisons without the map.

**Cost.** A plan with over 4,096 columns in its tables is compiled for each execution, because an idle plan is charged to no session.
Joins of 61 tables of 1,001 columns, and 20,000 keys on a table with 11 indexes, still run on that router. A range of sellers beside 20,000 long keys [needed a further fix](key_product_exceeds_router_memory.md). Speed was not measured.

**Tests.** `TestCompilationStaysWithinLimits` in `sqlengine`, `TestRepeatedSortKeyNeedsLinearWork` in `query`, and `TestManyClausesNeedLinearWork` and `TestManyDropClausesNeedLinearWork` in `ddl`.
