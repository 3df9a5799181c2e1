# MODIFY left a partition column NOT NULL without an error

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.
- **Symptom:** In a table with a hidden row id, `MODIFY seller_id INT` on a partition column succeeded, but NULL still got 1048. MySQL makes the column nullable. 55885d9 has the same bug.
- **Cause:** Such a column is in the stored primary key. An omitted `NOT NULL` was [refused for a promoted unique key](invalid_sql_succeeds.md), and otherwise implied, as for a declared primary key.
- **Fix:** It gets 1235 in a table with a row id too. A migration that only widens the column must therefore restate `NOT NULL`, as it must in MySQL to keep it.
- **Test:** `partition_nullability.txt` in `sqlengine`.
