# ONLY_FULL_GROUP_BY had no effect

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** With the mode set, `SELECT a, b FROM t GROUP BY a` returned an arbitrary `b`.
- **Cause:** `SET sql_mode` accepted the mode, and nothing read it.
- **Fix:** With that mode or `ANSI`, the compiler gives 1055, 1140, 3065 or 3066. A column is allowed if unique keys, equalities, outer joins or
  the definitions of derived tables determine it. A cached plan depends on the mode.
- **Not changed:** The default `sql_mode` lacks the mode, as MariaDB's does and as `@@sql_mode` reports. Such queries have always been documented to work,
  and a new default would fail them in the middle of a rolling upgrade.
- **Cost:** With the mode, a query whose `GROUP BY` repeats a selected expression with a literal is compiled for each execution. Tables of
  `information_schema` have no keys, and an equality that converts a column's collation determines nothing, so MySQL accepts a few more queries.
- **Test:** `full_group_by.sql` in `test/conformance/testdata`.
