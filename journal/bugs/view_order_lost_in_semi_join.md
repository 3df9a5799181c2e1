# A semi-join lost the order of a view

- **Found by:** A model that did not write the code, by comparing plans of one query with MySQL 8.4.
- **Symptom:** `SELECT * FROM ordered_view WHERE EXISTS (...) LIMIT 1` returned another row than MySQL.
- **Cause:** The semi-join could start with the subquery.
- **Fix:** A block that inherits the order of its only table keeps its subqueries as filters.
- **Cost:** Such a subquery is evaluated as if it could not be joined.
- **Test:** `test/conformance/testdata/inherited_order.sql`.
