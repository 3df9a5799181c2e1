# BETWEEN on a DECIMAL lost its index range

- **Found by:** A model that did not write the code, trying computed floats as bounds after the [first fix for the plan cache](between_depends_on_plan_cache.md).
- **Symptom:** `price BETWEEN 10 AND 33.333333333333336e0` scanned all 270,000 rows of a seller, and its transaction got 1197. At 55885d9 an `UPDATE` with such bounds did too.
- **Cause:** With bounds of different types the engine converted the column to a double, which has no key range.
- **Fix:** [The engine keeps the column](decimal_key_between_matches_outside_rows.md). A double still gives no range on a column of over 15 digits, as with `<=`.
- **Test:** `TestDecimalBetweenKeepsIndexRange` in `sqlengine`.
