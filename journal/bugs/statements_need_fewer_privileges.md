# Some statements needed fewer privileges than in MySQL

**Found by** a model that did not write the code, by comparing statements and sets of grants with MySQL 8.4.

**Symptom, cause and fix.** These statements accepted any privilege on the table, or skipped a check where they read nothing.

| Statement | Now needs, as in MySQL |
|---|---|
| `ANALYZE TABLE` | `SELECT` and `INSERT` |
| `ALTER TABLE ... DISABLE KEYS` and `ENABLE KEYS` | `ALTER` |
| `CREATE TABLE IF NOT EXISTS existing LIKE source` | `SELECT` on `source`, which must exist |
| `ON DUPLICATE KEY UPDATE v = VALUES(v)`, or with a row alias | Also `SELECT` |
| Rows of `information_schema.columns`, `key_column_usage` and `SHOW COLUMNS` | `SELECT`, `INSERT`, `UPDATE` or `REFERENCES`. `PRIVILEGES` lists those that the account has, instead of all four |
| `SHOW COLUMNS`, `SHOW INDEX` | `SELECT`, or any grant on the table itself |

After the fix, 29 statements were compared with MySQL under 28 sets of grants. None succeeded that MySQL refuses, and none showed more rows.
A missing `SELECT` is error 1142, where MySQL has 1143. As in MySQL, any privilege still permits `SHOW CREATE TABLE`, which names the columns.

**Cost.** An account that relied on this needs a grant before the upgrade, above all one that upserts without `SELECT`.

**Test.** `TestStatementsNeedMySQLPrivileges` in `sqlengine`.
