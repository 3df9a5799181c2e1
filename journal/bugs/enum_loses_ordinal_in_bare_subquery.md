# An ENUM lost its ordinal in a subquery without a table

- **Found by:** `test/valuesweep` with `-seed 5`. No release has the bug.
- **Symptom:** `SELECT (SELECT status) + 0 FROM orders` read the label as a number. MySQL gives the ordinal.
- **Cause:** Every scalar subquery made an `ENUM` a string, but MySQL replaces one without `FROM`, `WHERE` and `HAVING` by its expression.
- **Fix:** Such a subquery keeps the type.
- **Test:** `derived_order.sql` in `test/conformance/testdata`.
