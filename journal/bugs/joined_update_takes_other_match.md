# Of several matches in a derived table, a joined UPDATE takes another than MySQL

- **Found by:** A model that did not write the code, comparing random joined updates with MySQL 8.4.
- **Cause:** A row is updated from its first match. Stored tables are sorted by primary key for that, but a derived table without `ORDER BY` has hash order, and need not contain a key.
- **Status:** Open; no fix was tried. It follows from the row order of queries.
- **Test:** `TestUpdateFromSeveralDerivedRows` in `test/conformance` pins hotsplit's result.
- **Decision:** It is a documented difference, because MySQL's result depends on its plan or loses text. `differences_test.go` in `test/conformance` shows that.
