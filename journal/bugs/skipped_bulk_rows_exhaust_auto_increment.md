# Repeated imports of existing rows exhausted an AUTO_INCREMENT column

- **Found by:** A model that did not write the code, repeating `INSERT IGNORE ... SELECT`, an upsert from a query and `LOAD DATA ... IGNORE`. With 1,000 rows and a `SMALLINT` id, import 33 got 1467. After 40 imports, MySQL 8.4's next id was 1,063.
- **Cause:** `assignAutoIncrement` took a value for every input row.
- **Fix:** The statement first looks up its unique keys, and the predicted duplicates share one value. If one of them is inserted after all, the rows are written again with a value each.
- **Rejected:** Giving values back fails beside other inserts, and the first reservation could already exceed the column.
- **Cost:** Such a statement reads its unique keys twice. An upsert that assigns the column, or reads back `LAST_INSERT_ID(x)`, still takes a value for each row.
- **Test:** `TestSkippedRowsKeepAutoIncrementValues` in `internal/sql/sqlengine`.
