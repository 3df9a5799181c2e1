# The sweeps still find differences from MySQL

- **Found by:** The project's own sweeps, on fresh seeds.
- **Exclusions:** Of the parameter sweep's ten patterns, nine accepted any answer, and so did 25 of the value sweep's. Each now requires MySQL's result for an equivalent statement: the same with literals, or
  with the form respelled. Where the fault changes only the notation, as in `FORMAT`, the results must be equal after a mask. An exclusion with neither fails the test. `-only-exclusions` runs just the cases that
  a pattern matches; two such runs had 22 differences in 14,000 cases. Five came from the last row of the table, and the others needed further respellings. Respellings of forms that no run has hit are untested.

| Statement | Before | Cause | Now |
|---|---|---|---|
| `DELETE ... WHERE DATE(dt) < ?` with 1714536000 | Deleted all rows; MySQL fails | Wrong guess: a number that is no date makes MySQL prepare again | The placeholder stays a date, so the write fails |
| `COALESCE(?, date_column)` with such a number | The number | The same | The column, as in MySQL |
| `CONCAT(IF(c, ?, 1))` with `'abc'` | `0` | MySQL reads the text of the selected branch | `abc` |
| `IF(c, ?, 19.99)` with `'abc'` | 0 | MySQL sends that text as a `DECIMAL` | 1235 if the branch is selected |
| `DELETE ... WHERE i <=> ?` with `'abc'`, on a NULL | No error | The NULL ended the comparison | 1292 |
| `ELT(2, 1 / 0, 'b')` in a write | 1365 | All elements were evaluated | `b` |
| `CAST(? AS CHAR)` of a datetime, after an assigned value of another type | No fraction | Types were checked only beside a placeholder with a static type | MySQL's text |
| `time_column BETWEEN ? AND TIMESTAMP '...'` | Other rows | MySQL's result follows neither bound | 1235 |
| A bound number beyond the range of `TIME` in a row or before `IN` | NULL | MySQL wraps or clips it | 1292 or 1235 |

| Seeds that were not used for the fixes | Cases | Differences before | After |
|---|---|---|---|
| Prepared statements, 9001 to 9004 and 9101 to 9104 | 30,000 | 17 | 15 |
| Filters and writes, 9001 and 9101 | 103,680 | 10 | 5, with 33 more refusals |

Among prepared statements nearly each difference has a cause of its own, so fixing those of one sample hardly changes the next.

- **Failed attempt:** Keeping the number and adding the warning fixed the write, but the query still differed: MySQL's result is NULL. A bound 0 keeps the old rule, because it is MySQL's zero date and `day >= ?` must stay true.
- **Cost:** The refusals. A query that compares a computed date with a bound number that is no date gets 1525, as it does for a column. All changes are in the router's compiler; no log entry is applied differently.
- **Open:** Of the 15, eight are an error on one side only. One `DELETE` with a list of rows kept a row that MySQL removes. Of the 5, four compare a `TIME` column with a malformed bound string. Not tried:
  `NULLIF` of a date in a list of rows, where a `DELETE` removed a row that MySQL keeps; and a `TIME` column between two bound datetimes or invalid times.
- **Tests:** `testdata/cases.txt` and `TestNestedMixedParametersAreRefused` in `test/parametersweep`. `TestComputedTimeInListOfPlaceholders` in `test/conformance` is expected to fail.

## A second pass

A grammar that is narrowed to one form shows its rule far sooner than fresh seeds do.

| Narrowed grammar | Statements | Differ before | After | Fix |
|---|---|---|---|---|
| `LEAST` and `GREATEST` of three or four operands with nested placeholders | 1,200 | 57 | 0 | The type that the first two take from the context also goes to the later ones |
| A string or bound time before a list of rows with dates and times | 1,500 | 588 | 105, of which 103 are error 1525 for an invalid date | [A list of rows](row_list_with_bound_null.md) |

Before those fixes, 72,000 executions of only writes (seeds 9301 to 9306) had 18 differences. Only [those of `LIKE`](like_of_conditional_placeholders.md) are fixed:

| Kind | Count | Why it stays |
|---|---|---|
| An error on one side only, mostly at an operand that cannot change the result | 9 | MySQL evaluates both bounds of `BETWEEN`. Doing so would fail writes that succeed today, and the planner separates the bounds |
| `NULLIF` of times, a UTC offset, an unsigned number that equals -3, `-00:00:00`, or JSON after earlier executions | 7 | MySQL loses or alters the value in most of them |

In a list of several rows, MySQL also rounds a fraction for an integer subject. Copying that would make `DELETE ... WHERE (a, id) IN ((1, 1.5), (0, 0))` remove the row with id 2.
