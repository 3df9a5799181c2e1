# A wide row comparison ignored KILL

**Found by** a model that did not write the code, by looking for deep trees that the parser counts as flat.

**Symptom.** `(id, id, ...) < (1, 1, ...)` with 10,000 columns still ran 15 s after `KILL QUERY`. With 200,000 a router of 256 MiB reached 512 MiB.

**Cause.** The comparison becomes a tree of two levels for each column, which was neither limited nor charged. The planner turned it into key ranges
in cubic time, because each level copied every constraint below it, and checked for no interrupt. A long `AND` of key conditions had the same cost for each value of an `IN` list.

**Fix.** Such a row has at most 1,017 columns, and is charged. One key range takes at most 64 constraints; further conditions only filter.
The planner checks for an interrupt at each condition.

**Test.** `TestStatementsStayWithinLimits` in `sqlengine`.
