# A bound parameter rounded a BIGINT or DECIMAL

- **Found by:** A model that did not write the code, comparing `execute()` of mysql2 here and on MySQL 8.4.
- **Symptom:** `SET big = big + ?` with 1 or `'1'`, and `IF(?, ?, big)`, computed in doubles and stored a rounded value above 2^53.
- **Cause:** MySQL derives a placeholder's type from the other operands. It reports that type, so mysql2 3.27 binds an integer, and it converts a bound string to it. hotsplit did neither.
- **Fix:** Both, for a placeholder that is an operand of arithmetic, `IF`, `CASE`, `COALESCE`, `IFNULL`, `GREATEST` or `LEAST`.
- **Failed attempt:** Converting integral doubles. With Go's driver, MySQL keeps a bound double inexact, and `1 / ?` would have lost digits.
- **Omission:** [Nested placeholders](nested_placeholder_rounds_bigint.md), as in `big + -?`.
- **Regressions:** A converted string has MySQL's scale of 30, which [reached text columns](bound_string_stores_thirty_zeros.md) and [overflowed wide decimals](bound_string_overflows_wide_decimal.md).
- **Cost:** `? + column` with a bound string runs in the engine, not from a template.
- **Tests:** `TestPlaceholdersMatchMySQL` in `test/conformance`, `TestPlaceholdersBesideIntegersAreDescribed` and `TestTemplateDescribesIntegerPlaceholders`.
