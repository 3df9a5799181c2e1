# Some statements need fewer privileges than in MySQL

**Found by** a model that did not write the code, by comparing statements and sets of grants with MySQL 8.4.

**Symptom and cause.**

| Statement | hotsplit requires |
|---|---|
| `ANALYZE TABLE`, `ALTER TABLE ... DISABLE KEYS` | Any privilege on the table. They change nothing |
| `CREATE TABLE IF NOT EXISTS existing LIKE source` | Nothing on `source`, which it does not read |
| `information_schema.columns` and `key_column_usage` | Any privilege on the table. MySQL hides the columns from an account with only `DELETE` or DDL privileges |
| `ON DUPLICATE KEY UPDATE v = VALUES(v)` | `INSERT` and `UPDATE`, but not `SELECT`. The assignment reads no stored value |

**Open.** No fix was attempted. None of them lets an account affect other users beyond its grants, and stricter checks would break accounts that work today.

**Test.** `TestStatementsNeedMySQLPrivileges/known_issue` in `sqlengine`, which is expected to fail.
