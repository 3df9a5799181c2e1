# DEFAULT (1/3) stored 0.333300

- **Found by:** A model that did not write the code, comparing with MySQL 8.4, which stores 0.333333.
- **Cause:** A default was rounded to the displayed scale of its expression before it was stored.
- **Fix:** It is stored unrounded, like any assigned value.
- **Test:** `column_defaults.sql` in `test/conformance/testdata`.
