# Repeated imports of existing rows exhausted an AUTO_INCREMENT column

- **Found by:** A model that did not write the code, repeating `INSERT IGNORE ... SELECT`, an upsert from a query and `LOAD DATA ... IGNORE`. With 1,000 rows and a `SMALLINT` id, import 33 got 1467. After 40 imports, MySQL 8.4's next id was 1,063.
- **Cause:** `assignAutoIncrement` took a value for every input row.
- **Fix:** The statement first looks up its unique keys, and the predicted duplicates share one value. If one of them is inserted after all, the rows are written again with a value each.
- **Rejected:** Giving values back fails beside other inserts, and the first reservation could already exceed the column.
- **Cost:** Such a statement reads its unique keys twice.
- **First fix:** It left out upserts that assign the column, so `UPDATE id = id` and `id = LAST_INSERT_ID(id)` still got 1467. Now only an update that stores the shared value repeats the write. After 40 imports the next id is 1,040.
- **Test:** `TestSkippedRowsKeepAutoIncrementValues` in `internal/sql/sqlengine`.
