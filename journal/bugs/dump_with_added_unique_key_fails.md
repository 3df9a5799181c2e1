# The dump of a table without a primary key did not load after ADD UNIQUE

- **Found by:** A model that did not write the code, loading the dumps of altered tables.
- **Symptom:** A table had declared partition columns, no primary key, and a later `NOT NULL` unique index on another column. The `CREATE TABLE` of its dump got 1503. 55885d9 does the same.
- **Cause:** The table kept its hidden row id, but `CREATE TABLE` made that index the primary key, which must contain the partition columns.
- **Fix:** Only an index that contains them is promoted. Every statement that this affects got an error before.
- **Failed attempt:** The first fix promoted a later index instead. Another model showed that an upsert with duplicates in both then updated another row than MySQL's.
- **Test:** `promoted_key.txt` in `sqlengine`.
