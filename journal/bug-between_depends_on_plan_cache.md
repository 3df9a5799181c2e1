# BETWEEN on a DECIMAL matched other rows with a cached plan

- **Found by:** A model that did not write the code, running a difference from [value conversions](value-conversions.md) again, with and without `hotsplit_plan_cache`.
- **Symptom:** For 12345678901234567890.01, `SELECT id ... WHERE total BETWEEN 1 AND '12345678901234567890.00'` found no row. `COUNT(*)`, the uncached statement and MySQL 8.4 found it. 55885d9 does the same.
- **Cause:** If the bounds differ in type and one is a string or a double, MySQL and the engine compare all three operands as doubles. A template compares each bound by itself.
- **Fix:** The fast path leaves such an execution to the engine, unless both bounds have at most 15 digits at the column's scale, where the two methods agree.
- **Failed attempt:** Doing so for a bound string too. MySQL reads that as a decimal, so there the template was right and [the engine was not](bug-between_rounds_bound_decimal.md).
- **Result:** Of 8,800 `BETWEEN` and `IN` conditions with literals on 11 column types, 57 depended on the cache before, all `BETWEEN` on a `DECIMAL`, and none after.
- **Not copied:** With two strings as bounds MySQL compares doubles too, unlike its own `>=` and `<=`. hotsplit stays exact, which keeps the key range.
- **Cost:** Such an execution reads no index range of that column. With a scale of 15 or more, that applies to every bound.
- **Tests:** `TestDecimalBetweenBoundsOfDifferentTypes` and `TestWideDecimalBetweenStringsIsExact` in `test/conformance`.
