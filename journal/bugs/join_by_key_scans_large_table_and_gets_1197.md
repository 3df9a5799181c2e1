# A join of five rows by key got 1197

**Found by** a model that did not write the code, by varying the statements of [an earlier fix](small_statement_gets_1197.md).

**Symptom.** `UPDATE picks JOIN stock ON stock.seller_id = picks.seller_id AND stock.sku = 1` scanned all 270,000 rows of `stock`.

**Cause.** Of two tables without a key range, the one with a filter went first, whatever its size.

**Fix.** In a write or a transaction, if another table supplies the first one's whole key, the router reads up to 1,001 rows of each. The other table
goes first if only it has at most 1,000. Keeping the written order instead would have broken joins that name a large table before a small, filtered one.

**Cost.** Such a statement is compiled for each execution, with those reads. With over 1,000 rows in both tables, or with only part of a key, the order is as before.

**Test.** `TestValidation/SmallStatements` in `internal/sql/sqlengine`.
