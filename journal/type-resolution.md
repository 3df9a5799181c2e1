# Types of placeholders

## Problem

A placeholder acted as the literal of its value, and each operator had patches for the cases in which MySQL differs. `LEAST(credit + ?, ?)`
stored 100 for 30. Each patch broke a neighbouring form, and templates had a second set of patches.

## What MySQL 8.4.2 does

Its response to `COM_STMT_PREPARE` has each derived type, so about 330 probes gave the rules in `resolve/derive.go`. Executions with 17 to 19 values each,
and the comments of its `check_parameter_types`, gave those in `resolve/bind.go`. Wrong guesses:

- The type comes from the first typed sibling, not from the merged type. `GREATEST` looks only at its first two arguments.
- A mismatch of one value gives every parameter the type of its value, and that lasts. A NULL's type is derived again.
- `'-2'` for an integer is a decimal, and so is a mismatch. A number for a date is converted before the check.
- `CASE WHEN ?` is text, but `IF(?, ...)` an integer.

## Options

| Option | Result |
|---|---|
| More patches | Cannot express the lasting types, or types that pass down through `COALESCE(?, ?)` |
| A pass with its own name resolution and result types | A second copy of both, which would drift |
| Rules in `resolve`, called by the compiler before each node, with a callback for a sibling's type | Chosen. Each node is compiled once. Values are converted before templates, stores or the engine see them |

Result types and the conversions of comparands are still in `scalar`.

## Where we do not follow MySQL

After `SET s = ?` has run with an integer, MySQL stores `'00123'` as `123`. It reads a bound `'10:00:00'` in `TIME(?)` as the date 2010-00-00. It misses
`t IN (?, ?)` where `t = ?` matches; we compare text only for a computed `TIME`, as for literals. We now do follow its truncation of `n * (? / ?)`, because keeping the
fraction needed a double, which rounded a `BIGINT`.

## Generated statements

The first run differed in 123 of 3,200 statements of depth 1. After two rounds of fixes, 147 of 16,000 of depth 2 differed. Removing executions from each
until it passed showed these causes:

| Cause | Fix |
|---|---|
| Wrong guess: `GREATEST(?, ?, 2)` is text. It is unresolved, and takes its context's type | It is a generic operation of its first two arguments |
| Wrong guess: an assigned value never makes MySQL prepare again | It changes the other placeholders' types, and keeps its own value |
| A string was converted between text and bytes before the types were checked | After |
| MySQL keeps the bound value beside the type, and reads text or an integer from it | `Bind` widens only if the text is the same. Otherwise the compiler casts, and keeps the value |
| `TIMEDIFF`, JSON and character counts see the branch that a conditional selects in its own type | `Expression.selected` |
| A derived table, subquery or `LAG` pads a decimal, and a text column of a `UNION` does not | Each asks for the value that it stores |

Text that an earlier execution's numeric type cannot hold resets the types. Following MySQL there needed every conversion to read the bound string.

Tried and undone: rounding the numbers in `(a, b) IN ((1.5, 1), ...)` to the integer type of `a`, as MySQL does in all plans. `DELETE` then removes a row
that `=` does not match, and MariaDB does not round. Not tried: leaving a string with `Z` unconverted as MySQL does, because `? + INTERVAL 1 DAY` would lose
the time of day without an error.

`documentedDifferences` in `test/parametersweep` has each remaining form with a statement on which MySQL contradicts itself. Beside those,
no statement of seeds 1 to 8 differs. Five sets of 20,000 fresh statements, each run after the fixes for the one before, had 39, 17, 24, 13 and 17 differences.
In most of the last, only MySQL fails, as for `-?` beside an unsigned number, or makes a binary string of a number in JSON.

## The last differences

The 17 of the last set, and two that had been recorded earlier, had these causes:

| Cause | Decision |
|---|---|
| Wrong guess: a cast placeholder never makes MySQL prepare again. After one such preparation it has its value's type, is checked, and shows six fractional digits | Fixed with `adoptedKind`. `IFNULL(?, CAST(? AS SIGNED))` had stayed a double, and rounded a `BIGINT` |
| A quotient that underflows to zero has no scale | Fixed |
| `COALESCE(?, ?)` of text and a `BLOB` for `latin1`: MySQL converts each branch by itself, and we stored UTF-8 bytes | 1235 |
| `FIELD` compares a bound time as text, whose fraction depends on earlier executions | 1235 |
| A bound number stays a binary string through `COALESCE` and five kinds of text function (of 20 forms probed), so JSON gets `base64:type15:` | 1235 |
| `LEAD` wrote `e+15` for `e15` with some parameter types | 1235 for a double with text and a placeholder |
| Only MySQL fails; it rounds in a row `IN`; `LIKE IF(c, ?, ?)` is binary; `MAX(?)` reads a datetime as 2024 after an integer | Documented. Our value is the one that the SQL asks for |

One rule for all, refusing each value whose kind is not the derived one inside a conditional, was not built. It would refuse `COALESCE(?, name)`
with an integer, which drivers send, and would not cover `FIELD`, the cast or the quotient.
