# Functions and system tables gave other answers than MySQL

A model that did not write the code found one input of each kind. Their neighbouring forms were then compared with MySQL 8.4.

| Cause | Fix | Also found |
|---|---|---|
| Only the spelling `BINARY(n)` padded | Padding follows the result's character set | `ASCII` means latin1, `NCHAR` utf8mb3 |
| Go's zone names are case-sensitive file names | An embedded list, which a test compares with Go's | `Asia//Tokyo` was accepted |
| A skipped local time became the instant of the skip | Functions add the fraction. `ToInstant` does not, because range bounds must be monotonic | `UNIX_TIMESTAMP` |
| A JSON string's fraction was rounded | It is truncated where the string is read | Times and assignments |
| `LIKE` and `JSON_SEARCH` each read their escape | One function | `ESCAPE ''`; a final escape; a space matched NUL in `unicode_ci` |
| RE2 folds one character to one | Adjacent literals list their alternatives. Folding the text instead would let `s` match `ß`, unlike ICU. 4,000 random pairs agree with MySQL | |
| Every unimplemented table of `information_schema` was empty | A table is filled, listed as having no such objects, or refused | Privileges, roles, keywords, plugins |
| `LOAD DATA` removed a CR that `SET` removed again | If a substring in `SET` removes the CR by position, the field keeps it, with a warning. Always keeping it would break `NULLIF(@f, '')` | Not detected through a column that `SET` assigned earlier |

- **Sort order of NUL:** Not reproduced in 13 collations. `CHAR(0 USING utf8mb4)` sorts differently only because of the default collation.
- **`CONVERT(enum, JSON)`:** A column agrees. MySQL gives `10` for the label `'10'` in a merged derived table and `"10"` in a materialized one.
  `COALESCE(enum)` and `IF(c, enum, NULL)` stay an `ENUM`, as in MySQL.
- **Tests:** `casts.sql`, `patterns.sql`, `load_data.sql`, `timezones_test.go` and `metadata_test.go` in `test/conformance`.
