# A more precise constant missed a TIME (partly fixed)

- **Found by:** A model that did not write the code, comparing the statements of ORMs here and on MySQL 8.4.
- **Symptom:** A `TIME(2)` column with 10:00:00.12 did not equal `'10:00:00.1234'`, nor a `DATETIME(3)` a number with four fractional digits.
- **Cause:** MySQL rounds these constants to the column's digits. hotsplit compared them exactly.
- **Failed attempt:** Rounding them at the router was undone. Another model showed that MySQL stays exact in row comparisons, in `'10:00:00.4' IN (a, b)` and for computed constants, so a `DELETE` removed a row that MySQL keeps. For a `DATETIME` and a string, MySQL rounds only in an index lookup.
- **Fix:** The router rounds a string literal to a `TIME` column's digits in comparisons, `BETWEEN`, `IN` with constant strings, `NULLIF` and equalities of rows. All measured plans of MySQL do so. The rounding happens where each form is compiled, so other forms that share the comparison stay exact.
- **Cost:** A statement that compares a `TIME` column with a literal has no template. As in MySQL without an index, the result depends on whether a driver binds or interpolates the string.
- **Second fix:** MySQL rounds a constant that it can evaluate when it resolves the statement: one of literals only, without a placeholder, variable or `NOW()`. The compiler marks these as folded. The router rounds a folded string for a `TIME` and a folded number for a `DATETIME` or `TIMESTAMP`. It reads a literal before `IN (SELECT column)` as a rounded time; `'10:00'` had missed 10:00:00 there. The [generated statements](derived_time_compared_as_string.md) cover this.
- **Third fix:** A subquery that only selects a folded constant is rounded like that constant, except in a list or beside a computed column. Of 5,290 generated statements, 139 more match MySQL, none stopped matching, and 1,820 differ or are refused as before.
- **Failed attempts:** Replacing the subquery by its constant gave 1525 for invalid values, and 218 statements stopped matching. Rounding a list of `IN` with such a subquery made 17 stop matching, because MySQL rounds no candidate if that one is invalid.
- **Open:** MySQL also rounds the result of other subqueries, such as one with `WHERE` or `LIMIT`, whose value is unknown when hotsplit compiles the comparison. A computed string before `IN (subquery)` stays a string: converting it differed from MySQL's `NOT IN`.
- **Tests:** `TestStringLiteralIsRoundedToTimeColumn` and `TestFoldedConstantIsRoundedToColumn` in `test/conformance`, `TestConstantWithMoreDigitsThanItsColumn` as a known issue, and `TestMySQLRoundsPreciseConstantInconsistently` for the rows below that have a "No".

| Does a stored 10:00:00 match in MySQL? | No index | Index | Unique index |
|---|---|---|---|
| `time = '10:00:00.4'`, also with `>=` or in a row | Yes | Yes | Yes |
| `time = ?` with that string, also with `>=` | No | Yes | Yes |
| `time = TIME '10:00:00.4'` | No | Yes | No |
| `(time, id) IN (('10:00:00.4', 1), ...)` | No | No | No |
| `datetime = '2024-01-01 10:00:00.4'` | No | Yes | No |
| `datetime >= '2024-01-01 10:00:00.4'` | No | No | No |
| `datetime = 20240101100000.4` | Yes | Yes | Yes |

No single rule gives these results: with an index, a value equals the constant without being `>=` it.
Where MySQL's plans disagree, the comparison stays exact. Always rounding would differ from every plan for the most common case, a `DATETIME` range with a driver's fractional string.
