# Smaller differences from MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. They were in `INSERT IGNORE` with an upsert, `SUBSTRING_INDEX`, the order of derived `ENUM` values, and `EXPLAIN` of a join.
- **Cause:** The upsert dropped `IGNORE`. `SUBSTRING_INDEX` searched from the right in every character set. An `ENUM` kept its ordinal in a subquery and lost it elsewhere. `EXPLAIN` intersected a sample value with a range.
- **Fix:** Each follows MySQL, `GROUP_CONCAT(DISTINCT ...)` is sorted, and `REAL` is `FLOAT` under `ANSI`. A sample value overrides the other constraints on its column.
- **Test:** `upsert_keys.sql`, `substring_index.sql`, `derived_order.sql`, `ansi_mode.sql` and `set_operation_types.sql` in `test/conformance/testdata`, and `explain.txt` in `internal/sql/sqlengine/testdata`.
