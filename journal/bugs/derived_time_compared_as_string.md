# A computed TIME of a derived table was compared as a string (partly fixed)

- **Found by:** A model that did not write the code, running generated `TIME` comparisons here and on MySQL 8.4.
- **Symptom:** `SELECT id FROM (SELECT id, MAX(opens) x FROM t GROUP BY id) d WHERE x > '9:00:00'` missed 10:00:00, as did `x = '10:00'`. 55885d9 has the bug too.
- **Cause:** MySQL compares a string literal as a time with a `TIME` column, and as a string with a `TIME` expression. It materializes some derived tables, which turns their expressions into columns. hotsplit counted only stored columns.
- **Fix:** A derived table's column records whether MySQL materializes it. For such a `TIME`, comparisons, `BETWEEN`, `IN`, `NULLIF` and equalities of rows convert the other operands if all are string literals or bound strings with valid times. Literals are rounded to the column's digits, which also closes a case of `precise_constant_misses_time`.
- **Failed attempt:** The first version also converted `x IN (?, ?)`. That changed 67 statements that had matched MySQL, which finds no row there even for `'10:00:00'`.
- **Result:** Of 18,260 generated statements, 2,410 more match MySQL, and none stopped matching. In 163, MySQL's result depends on `derived_condition_pushdown`. 3,282 still differ or are refused; they include invalid times and the cases below.
- **Second fix:** MySQL gives a placeholder the type of its sibling. A bound string or `DATETIME` with a valid time is now converted beside any `TIME` in comparisons, `BETWEEN`, rows, `NULLIF`, `CASE`, `ANY` and `ALL`, also through `COALESCE`, `IFNULL` and `IF`. For a materialized `TIME`, so are constants computed from literals, numbers, strings with a date or days, and the cases with a column as a bound, a list of rows or a correlated subquery.
- **Failed attempts:** Each of these changed statements that had matched MySQL, and was undone. Reading an invalid string as NULL made `TIME(x) <=> 'x'` match NULL. Converting before `IN (subquery)` differed in `NOT IN` and with `UNION`, `HAVING` or an aggregate: MySQL compares times only in a semijoin, so `? IN` and `? NOT IN` can both be true there. Converting in a `BETWEEN` that also has a string literal or column differed for strings with a date.
- **Second result:** Of 26,496 generated statements, 3,245 more match MySQL, and none stopped matching. 3,325 are refused as before, and 2,291 differ. Those include results that depend on MySQL's plan, and lists such as `opens IN (?, ?)`, in which MySQL finds no row. In 876 further statements, 4 stopped matching: a placeholder that `HAVING` reads through an alias, and a bound `DATETIME` in a statement whose other placeholders have no type. These are now compared as times.
- **Third fix:** `LEAST` and `GREATEST` of times and bound strings with valid times return a `TIME(6)`. Of 3,024 generated statements, 429 more match MySQL, none stopped matching, and 595 differ or are refused as before. Taking the string's own scale was tried first: 18 stopped matching, because MySQL compares the result with a literal as text with six digits. In 1,320 assignments and function calls none stopped matching either, once a column of another type was assigned the text, as in MySQL.
- **User variables:** MySQL compares a string variable with a `TIME` as a string, except in an index lookup. So `x = @opens` with `'10:00'` matches a grouped 10:00:00 only with `derived_condition_pushdown=off`, and a stored one only with an index. No rule matches all plans. hotsplit compares strings for a computed `TIME`, and times for a stored one. `TestMySQLComparesVariableWithTimeByPlan` shows it.
- **Open:** Beside a computed `TIME`, these are still compared as strings: a bound string that is no valid time, one in a `BETWEEN`, `LEAST` or `GREATEST` that also has a string literal or column, and one before `IN (subquery)`.
- **Tests:** `TestTimeOfMaterializedDerivedTableIsComparedAsTime`, `TestComputedConstantBesideMaterializedTime`, `TestBoundStringBesideTimeIsComparedAsTime`, `TestBoundStringInExtremeOfTimes` and `TestMySQLComparesBoundTimeInSubqueryByPlan` in `test/conformance`, and `TestComputedTimeIsComparedAsString` as a known issue.

| Operands in MySQL 8.4 | With and without condition pushdown |
|---|---|
| A literal, and `x` from a derived table with `GROUP BY`, an aggregate, `DISTINCT`, `LIMIT`, a window, a set operation, a correlated subquery or no `FROM` | Times, rounded |
| A literal, and `x` from a merged derived table, including `(SELECT ...) ORDER BY id` | Strings |
| `COALESCE(x) = '10:00'`, `'10:00' IN (x, x)`, `(x, id) > ('10:00', 1)`, or `x` and a string column | Strings |
| `x = ?` or `x > ?`, merged or not | Times. Whether `=` rounds depends on the plan |
| `x = @variable` | Depends on the plan |

Also open, with no fix tried: `COALESCE(?, opens)` with a bound string is a string. Adding an `INTERVAL` gives NULL, and `SET opens = GREATEST(COALESCE(opens, ?), ?)` with `'9:30'` replaces 12:00:00.
