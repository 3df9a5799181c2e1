# Repeated imports of existing rows exhaust an AUTO_INCREMENT column (open)

- **Found by:** A model that did not write the code, repeating `INSERT IGNORE ... SELECT`, an upsert from a query and `LOAD DATA ... IGNORE`. With 1,000 rows and a `SMALLINT` id, import 33 got 1467. After 40 imports, MySQL 8.4's next id was 1,063.
- **Cause:** `assignAutoIncrement` takes a value for every input row, and those of skipped rows never return to the router's block.
- **Not fixed:** No fix was attempted. Lowering `sequence.next` again could repeat an id. The router does not record an explicit value below `next` that another session stores meanwhile, and an upsert can store a skipped row's value through `VALUES(id)`. A batched load does not learn which rows were skipped.
- **Test:** `TestSkippedRowsKeepAutoIncrementValues` in `internal/sql/sqlengine`, expected to fail.
