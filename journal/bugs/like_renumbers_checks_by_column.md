# CREATE TABLE ... LIKE numbered CHECK constraints in column order

- **Found by:** A model that did not write the code, comparing constraint names with MySQL 8.4.
- **Symptom:** `DROP CHECK u_chk_1` on the copy dropped another constraint than in MySQL.
- **Cause:** MySQL numbers them in the order of their original names.
- **Fix:** The copy uses that order.
- **Test:** `check_names.sql` in `test/conformance`.
