# A large joined write fails on a row that joins nothing

- **Found by:** A model that did not write the code, reading the [scan of a locked inner table](locked_join_of_50000_orders_gets_1197.md).
- **Symptom:** Above 4,000 outer rows, the statement gets 1365, 1690, 1242 or 1292 and changes nothing. 55885d9 does the same.
- **Cause:** The scan that replaces the lookups evaluates the table's own conditions on every row.
- **Fix:** That scan evaluates only comparisons of plain columns. The other conditions run on the rows that join.
- **Test:** `TestLargeJoinIgnoresUnjoinedRows` in `sqlengine`.
