# A more precise constant missed a TIME (kept)

- **Found by:** A model that did not write the code, comparing the statements of ORMs here and on MySQL 8.4.
- **Symptom:** A `TIME(2)` column with 10:00:00.12 did not equal `'10:00:00.1234'`, nor a `DATETIME(3)` a number with four fractional digits.
- **Cause:** MySQL rounds these constants to the column's digits. hotsplit compared them exactly.
- **Failed attempt:** Rounding them at the router was undone. Another model showed that MySQL stays exact in row comparisons, in `'10:00:00.4' IN (a, b)` and for computed constants, so a `DELETE` removed a row that MySQL keeps. For a `DATETIME` and a string, MySQL rounds only in an index lookup.
- **Test:** `TestMySQLRoundsPreciseConstantInconsistently` in `test/conformance` runs this table on MySQL 8.4.2, and requires no match from hotsplit.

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
The exact comparison stays, and is now a documented difference instead of a known issue. The behaviour did not change.

| Option | Why it is worse for users |
|---|---|
| Always round | It differs from every plan of MySQL for the most common case, a `DATETIME` range with a driver's fractional string, and `=` deletes a row that has another value |
| Round only where all of MySQL's plans do | The result would depend on whether a driver binds or interpolates the string |
