# BETWEEN on a DECIMAL key matched rows outside its bounds

- **Found by:** A model that did not write the code, comparing random conditions with MySQL 8.4 after the [first fix for the plan cache](between_depends_on_plan_cache.md).
- **Symptom:** `amount BETWEEN 1 AND '20'` on a `DECIMAL(36,18)` key matched 0.999999999999999999 and 20.000000000000000001. At 55885d9 only statements without a template did so, including a `DELETE`.
- **Cause:** With bounds of different types the engine compared doubles, and that fix sent templates there too. MySQL does so only in plans without an index range.
- **Fix:** That fix is reverted, and the engine compares each constant bound with the column by itself.
- **Wrong guess:** That this alone sufficed. `BETWEEN 1 AND PI()` then matched 3.141593 through the tolerance of `<=`, so such a bound loses its fixed scale.
- **Test:** `TestDecimalKeyBetweenExcludesOutsideRows` in `sqlengine`.
