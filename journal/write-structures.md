# Comparing the structure of writes with MySQL

The value sweep missed bugs in names, subqueries and collations, because they lie in the structure of a statement.
`TestWriteStructuresMatchMySQL` generates those structures inside writes, and compares the outcome and the tables after each statement.

The first 1,500 statements found one kind: a quotient was rounded before the conversion of a recursive step, and likewise in a `UNION`.
They and the next 6,000 also met wrong results of MySQL 8.4 itself, which the grammar's comment lists and avoids. After that, 100,000 statements on fresh seeds
found no difference:

```console
$ go test ./test/conformance -run WriteStructures -first-seed 2000 -seeds 20 -writes 5000
```

Later runs on fresh seeds:

| Grammar | Seeds | Statements | Differences |
|---|---|---|---|
| Writes | 16 of 71000 to 71019, which ended before the run's timeout; 73000 to 73007 | 80,000; 20,000 | None |
| Queries (`-run QueryStructures`) | 72000 to 72199 | 100,000 | 3, of [one kind](bugs/group_by_ignores_alias_of_using_column.md) |
| Queries, after that fix | 74000 to 74199 | 100,000 | None |
| Writes, at c930540 | 91000 to 91039, with `-writes 2500` | 100,000 | None |
| Queries, at c930540 | 92000 to 92199 | 100,000 | None |
| Writes, after the fix of joined updates | 93000 to 93039, with `-writes 2500` | 100,000 | None |
| Queries, after that fix of joined updates | 94000 to 94199 | 100,000 | None |
| Joined updates (`-run JoinedUpdates`), after that fix | 20 to 69, of which those up to 50 had guided it | 10,000 | None, apart from refusals with 1235 |

The grammar has no `LOAD DATA` and no volatile function; the scripts in `test/conformance/testdata` cover those.
Nor do its joined updates read an assigned column, so it could not find [that bug](bugs/joined_update_reads_assigned_value.md). `TestJoinedUpdatesMatchAPlanOfMySQL` generates them.
