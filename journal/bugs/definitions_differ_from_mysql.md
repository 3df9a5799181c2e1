# Definitions that MySQL refuses were accepted, and the reverse

**Found by** a model that did not write the code, comparing statements with MySQL 8.4. The cause of each was a missing check.

| Statement | Before | Now |
|---|---|---|
| `DATETIME(3) DEFAULT NOW()`, and likewise `ON UPDATE` | Meant `NOW(3)` | 1067, 1294 |
| An unknown `ENGINE`, `ALGORITHM` or `LOCK` | Ignored | 1286, 1800, 1801 |
| An engine whose tables hold other rows than were written, such as `BLACKHOLE` | Ignored | 1235 |
| `ALGORITHM = INSTANT` for a change that reads every row | Ignored | 1845 |
| `ADD j JSON NOT NULL` to a table with rows | 1067 | The rows get JSON `null` |
| `YEAR UNSIGNED` | 1064 | 1235, as `YEAR` |
| `NATURAL STRAIGHT_JOIN`, `NATURAL CROSS JOIN` | Accepted | 1064 |

**Undone.** Another model, testing these checks, found two that refused too much. With 1075 for dropping the last key that starts with the `AUTO_INCREMENT` column,
an index on `order_id` could never be dropped again. And MariaDB dumps `DATETIME(6) DEFAULT NOW(3)`, which is now stored as an expression. `schema.txt` in `sqlengine` has both.

**Not changed.** `CREATE TABLE` accepts an `AUTO_INCREMENT` column that only follows others in a key, because released programs can rely on `PRIMARY KEY (seller_id, order_id)`.
`LOCK = SHARED` and `EXCLUSIVE` block nobody: the change takes effect at one instant, so a concurrent write precedes it.

**Test.** `definition_checks.sql` and `invalid_queries.sql` in `test/conformance/testdata`.
