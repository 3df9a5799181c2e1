# Values, collations and keys

## Problem

Hashing, key order and comparison must agree for every spelling of a value. Otherwise a row is stored in one partition and
looked for in another. The SQL library's collations lack PAD SPACE, and its integer arithmetic wraps.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Source of weights | Tables read from `WEIGHT_STRING`, 180 KB compressed: `0900_ai_ci` from MySQL 8.4, the others from MariaDB 10.11. Those others were equal on both servers for every character | Vitess's collation package, not tried: a second Vitess in the module |
| PAD SPACE in a key | Each space carries a marker for whether the next other weight is lower or higher. The end of the string is a third marker between them | Trimming the spaces, which puts `'a'` before `'a\t'`; MySQL puts it after |
| Key columns in the row | Stored again, so that index maintenance and filters need only the row | Decoding them from the key, which is impossible for collation weights |
| Expressions for stores | Byte code with the constants inlined, compiled for each execution from a cached tree | A protobuf tree with separate parameters. Operand types depend on the parameters, and each replica would allocate the tree |
| A constant that does not fit a key | Three answers: this key, no row, or scan | Rounding or clipping it |

## What the comparison with MariaDB found

Here:

- Missing rows when a query constrained primary key columns after those of a unique index, whose entries lack them. The rule was
  only in a comment, and one of two callers broke it. Only one of 255 scenarios hit it, so the generator now aims at
  it and `NewRange` panics.
- `FLOAT` went through six-digit text on its way into the binary protocol.
- Literal `TIMESTAMP` defaults were read in the inserting session's time zone.
- A panic in `SHOW TOPOLOGY` for table group 255, whose prefix end was three bytes long.
- The library's `DATEDIFF` saturated at 292 years and its `JSON_EXTRACT` rounded 64-bit ids. A probe of 1,917 calls on edge values
  then found about 200 more that differed from both MySQL 8.4 and MariaDB; `STR_TO_DATE` made February 30 into March 1. Arguments
  are now converted before the library sees them, and the worst functions are replaced or refused. docs/sql.md lists the rest.

In the reference: the first version of the test was run with MySQL 8.4 in place of hotsplit, to find what the two servers disagree
on. MariaDB's index lookups round constants, so `k = 2.5` finds 3; the test now sends it `(condition) IS TRUE`, which disables
index access. Its subquery cache confuses `'a'` with `'A'` under a binary collation, and is switched off.

Agreement with one reference is not enough: MariaDB and the engine both ran `DELETE FROM t WHERE name = 0` and deleted every row.
Only the same script on MySQL showed that strict mode refuses it.
