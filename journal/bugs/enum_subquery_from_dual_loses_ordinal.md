# An ENUM lost its ordinal in a subquery FROM DUAL

- **Found by:** A model that did not write the code, comparing `(SELECT status FROM DUAL) + 0` with MySQL 8.4. It gave 0 instead of 2.
- **Cause:** Only a subquery without `FROM` counted as a plain expression.
- **Fix:** `FROM DUAL` counts too.
- **Test:** `derived_order.sql` in `test/conformance/testdata`.
