# Values and conversions, measured against MySQL 8.4

## Problem

`DELETE ... WHERE created_at > '2030-01-01T00:00:00Z'` deleted every row: the date parser rejected the `Z`, and a
string that was no date compared below all dates. About twenty other faults were reported in JSON, time zones, decimals
and casts. The differential test had missed all of them, because it generates clean values and its reference is MariaDB.

So the measurement came first. `test/valuesweep` fills expression templates with about 400 sample values. On the code as
it was, 4,138 of 39,224 cases differed from MySQL 8.4.2. About 570 of those were compound interval units, which the
parser refuses and which left the sweep afterwards.

## Options

| Option | Outcome |
|---|---|
| Patch the reported cases | Not tried: they were a few of several thousand |
| Keep go-mysql-server's functions and convert their arguments first | This was the old design. `JSON_SET`, `DATE_FORMAT`, `WEEK` and `CRC32` were wrong inside the library, where no conversion reaches |
| Make each conversion a typed node, and write the functions here | Chosen |

| Step | Cases | Differences | Refused | Excluded |
|---|---|---|---|---|
| Before | 39,224 | 4,138 | 315 | |
| Typed conversions; packages `temporal` and `jsondoc` | 38,648 | 336 | 693 | |
| Rules for `IN`, `BETWEEN`, doubles as text, assignments | 149,460 | 254 | 4,646 | |
| Literals checked at compile time; package `precisemath` | 187,128 | 88 | 5,991 | 96 |
| Further refusals | 222,976 | 33 | 7,227 | 159 |
| Derived tables, `TIMESTAMP` bounds | 233,252 | 21 | 7,364 | 208 |

From the third row on, each run has a new seed. The samples and acceptance rules changed between the rows too.

## Exclusions hid faults

At that point, patterns in `excluded.txt` accepted any answer, on the strength of a comment. Logging what they matched showed
that several covered rules that MySQL follows consistently: `IFNULL(16777217, float_column) + 0` lost a digit, and a `BIGINT` column
never equalled the JSON string `"10"`. Those were fixed or refused, and so were the collation errors that the harness had accepted wholesale.
Each remaining exclusion has two equivalent statements that MySQL answers differently, and the test runs them. Three of the first
pairs proved nothing and had to be corrected. A pattern accepted any answer until [each got a respelling or a mask](bugs/residual_sweep_differences.md).

| Seed, each after the fixes for the one before | Cases | Differences | Refused | Excluded |
|---|---|---|---|---|
| 102, before | 371,936 | 19 | 12,179 | 312 |
| 104, narrower patterns, global indexes, typed JSON | 189,728 | 23 | 7,073 | 83 |
| 105 | 189,728 | 15 | 7,158 | 95 |
| 106, five more nesting contexts | 189,728 | 12 | 7,321 | 82 |
| 107 | 283,284 | 7 | 10,836 | 148 |
| 108, operands that may be equal | 114,628 | 7 | 4,225 | 56 |
| 109 | 236,324 | 15 | 9,041 | 125 |
| 110 | 236,324 | 6 | 8,952 | 103 |
| 111 | 236,324 | 2 | 8,826 | 131 |
| 113, cached plans from the engine's templates | 236,324 | 4 | 8,872 | 105 |
| 114 | 236,324 | 6 | 9,027 | 116 |
| 115, without further fixes | 236,324 | 4 | 8,884 | 117 |
| 114 again, after the fixes for 114 and 115 | 236,324 | 2 | 9,030 | 116 |
| 115 again, same code | 236,324 | 0 | 8,888 | 117 |
| 116, same code | 236,324 | 4 | 8,867 | 126 |
| 116 again, after its fixes | 236,324 | 2 | 8,867 | 126 |

Independent samples are almost never equal, so most comparisons were false on both servers for different reasons. That
`JSON_CONTAINS('[1, [2, 3]]', '2')` was 0 took over a million cases to show. A quarter of the operands now resemble the first.

No fresh seed of that size has been clean: about one case in 50,000 differs. Of the 14 differences in seeds 114 to 116,
eight are fixed and two are refused, each with a case in `internal/sql/sqlengine/testdata/values.txt`. Four remained:

| Expression | Cases | hotsplit | MySQL |
|---|---|---|---|
| A computed `TIME` in a list, such as `CAST(TIME '10:20:30' AS TIME(6)) IN (TIME '838:59:59', TIME '10:20:30')` | 3 | 1 | 0 or NULL, although its `=` gives 1 |
| `COALESCE(latin1_column, binary_column)`, for `'café'` | 1 | latin1 bytes; refused since | UTF-8 bytes |

Seeds 201 and 202, of 189,728 cases each, had three and two differences. `CASE` on a time with a datetime string, and `LOCATE` of an empty string, are fixed.
`COALESCE` of text and a binary constant is refused as JSON. The computed `TIME` above, and `BETWEEN` on a `BIGINT` with one string bound, now have exclusions,
because MySQL contradicts its own `=` and `<=` there.

Seed 203 had three in as many cases, and two more in 52,544 cases of `IN`, `BETWEEN` and `CASE` alone. Four compared a time with a string or
JSON, and one used `DAYNAME` as a number in a list. Four are fixed and one is refused. Seed 204 then had none in 142,768 cases, but at
that rate a larger sweep will find more.

Manual queries on MySQL showed two related rules that are not implemented:

- Without an index, `BETWEEN` compares doubles even if a string bound is a valid number, for a `DECIMAL` column or beside an integer
  bound. hotsplit can compare such a bound exactly, which keeps the key range; the results differ only beyond 15 digits.
  For a non-numeric bound it now compares doubles, without a key range. See also [the plan cache](bugs/between_depends_on_plan_cache.md).
- `JSON_ARRAY(-IFNULL(int_column, decimal_column))` keeps the scale of the selected operand. A later comparison of that query showed no difference any more.

## Decisions

- **The stores' conversion is frozen.** `Column.Convert` runs when a replica applies an assignment. If a new release
  accepted `Z` there and an old one did not, replicas would diverge during an upgrade. Routers now convert constants with
  `ConvertInput` and send only the conversions in which both agree. The price is a second, strict date parser.
- **`Z` in a session that is not in UTC.** Reading it as UTC is what the sender means, but a query would then silently
  return other rows than on MySQL. Queries follow MySQL, with its warning, and writes fail as in MySQL. In UTC both
  readings agree, so `Z` works everywhere.
- **JSON stays text**, since format 1 stores it so. A mark on the value says that it is a document. A decimal or date
  inside it is followed by tabs that name its type. That is still the same JSON for an old node, so it needs no cluster version.
  A binary format would, and refusing `JSON_OBJECT('price', price)` in writes would break ordinary programs. The stores' frozen
  conversion drops the tabs, so routers evaluate the assignments that could carry them.
- **`latin1` input stays refused.** Decoding is one call, but clients send binary values as string literals, so each path
  into a binary column would have to encode them again.
- **A repeated hour** is a mark on the local datetime, like Python's `fold`, so that only sorting, grouping, storing and
  `UNIX_TIMESTAMP` had to learn about it.
- **Transcendental functions** use pairs of doubles. Of 500 random arguments, package math differed from MySQL in 497 for
  `POW(1.05, x)`, 146 for `SIN` and 74 for `EXP`; now in 1, 0 and 0. `LOG10` is the worst, with 12.

## Speed

100,000 rows of one seller, five alternating runs on a busy machine, in ms with about 10 ms of client start.

| Query | Before | After |
|---|---|---|
| `SUM(m * q + 1)` | 196-239 | 174-281 |
| `j->>'$.n' LIKE ...` | 736-1,000 | 354-603 |
| `JSON_SET` | 739-993 | 314-490 |
| `DATE_FORMAT` | 411-547 | 254-310 |
| `POW` and `SIN` | 320-442 | 675-775 |
| One hour of an indexed `TIMESTAMP`, session at +08:00 | 181-219 | 20-31 |

## Wrong guesses

- That MySQL rounds a quotient before comparing it. `1/3 = 0.3333` is false in MySQL 8.4.
- That `ROUND(1/3, 6)` has six digits. MySQL 8.4 never extends the scale.
- That MySQL is a consistent oracle for ISO 8601. It reads `HOUR('2024-03-05T10:20:30')` as 0, and honours an offset in
  `WHERE` but not in the select list. The sweep also accepts MySQL's answer for the same instant in MySQL's own spelling.
- That `time.Time.ZoneBounds` always advances. After 2037 it did not, and the loop that loads MySQL's zone tables never ended.
