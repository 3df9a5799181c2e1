# The sweeps still find differences from MySQL

- **Found by:** The project's own sweeps, on fresh seeds.
- **Exclusions:** Of the parameter sweep's ten patterns, nine accepted any answer, as did its rules for `latin1` and JSON. Each now requires MySQL's result for an equivalent statement: the same with literals, or
  with the form respelled. Its grammar has `CONVERT(... USING utf8mb4)` again. MySQL ignores the default collation there, so its result for utf8mb3 counts too. Seven of the value sweep's exclusions gained respellings.
- **The earlier example:** `('abc', 3) IN ((?, 1), ('abc', 2))` with a bound `NULL` is `NULL` in MySQL, and 0 with the literal. It is now a checked exclusion.
- **Open:** With those checks, 32 of 60,000 statements on 120 seeds differ. Six have MySQL's result for literals, and about half are an error on one side only. None was fixed.
  Of the value sweep's exclusions, 25, among them that of `FORMAT`, still accept any answer; each has a pair of statements on which MySQL contradicts itself.
- **Test:** `TestConditionalOfNumberAndBoundText` in `test/conformance` is expected to fail.
