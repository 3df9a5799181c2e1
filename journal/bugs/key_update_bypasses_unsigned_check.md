# An `UPDATE` by key bypassed a `CHECK` on an unsigned column

- **Found by:** A model that did not write the code, by comparing keyed and scanned updates with MySQL 8.4.
- **Symptom:** `quantity = 0` was stored under `CHECK (quantity - reserved <= 1000)`, which overflows for an unsigned `quantity`. A replica then stopped with 3819.
- **Cause:** The stores' filter substituted the assigned expression for the column, with the expression's sign.
- **Fix:** The substitution needs an expression with the column's sign, and no `BIT` column. Other updates take the general path.
- **Cost:** Assigning a signed constant to a checked unsigned column now reads the row first. `stock = stock - 1` is unchanged. The error is 1690, where MySQL says 3819.
- **Test:** `TestUpdateByKeyChecksValueWithTheSignOfItsColumn`.
