# BETWEEN on a DECIMAL matched other rows with a cached plan

- **Found by:** A model that did not write the code, running a difference from [value conversions](../value-conversions.md) again, with and without `hotsplit_plan_cache`.
- **Symptom:** For 12345678901234567890.01, `SELECT id ... WHERE total BETWEEN 1 AND '12345678901234567890.00'` found no row. `COUNT(*)`, the uncached statement and MySQL 8.4 found it. 55885d9 does the same.
- **Cause:** If the bounds differ in type and one is a string or a double, MySQL and the engine compare all three operands as doubles. A template compares each bound by itself.
- **Failed attempt:** The fast path left such an execution to the engine, unless both bounds had at most 15 digits. The cache no longer mattered, but MySQL compares doubles only as a filter, not in an index range. So an indexed column [matched outside rows](decimal_key_between_matches_outside_rows.md) and [lost its range](decimal_between_loses_index_range.md). It was reverted, and its test now takes MySQL's `>=` and `<=` on decimals as the reference.
- **Fix:** The engine, like a template, compares a `DECIMAL` column with each constant bound by itself.
- **Result:** Of 1,452 conditions with constant bounds on three indexed `DECIMAL` columns, 51 depended on the cache at 3f2b554, and none do now. Differences from MySQL with the index fell from 194 to 124. In 20 conditions the engine had matched one of MySQL's plans and now matches neither: 15 have the bound `'1.4999999999999999999'`, which MySQL rounds, and 5 have one double beside a `DECIMAL(36,18)`.
- **Not copied:** MySQL's comparison as doubles without an index, which the symptom shows, and with two strings as bounds. A bound that is a double is still compared as one with a column of over 15 digits.
- **Tests:** `TestDecimalBetweenBoundsOfDifferentTypes` and `TestWideDecimalBetweenStringsIsExact` in `test/conformance`.
