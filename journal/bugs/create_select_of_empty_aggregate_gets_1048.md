# CREATE TABLE ... SELECT of an empty aggregate got 1048

- **Found by:** A model that did not write the code, by comparing statements with MySQL 8.4 on real processes.
- **Symptom:** `SELECT seller, SUM(total)` of no rows could not be stored.
- **Cause:** `seller` kept its `NOT NULL`.
- **Fix:** Beside an aggregate without `GROUP BY`, every column is nullable.
- **Tests:** `testCopyColumnTypes`.
