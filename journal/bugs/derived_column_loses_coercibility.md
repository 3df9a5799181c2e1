# A derived column compared like a stored one

- **Found by:** A model that did not write the code, by comparing joins of views and derived tables with MySQL 8.4.
- **Symptom:** A `DELETE` joined to a list of literals ignored the case of an `ascii_bin` key, and deleted a second row. A view of `IF(..., 'paid', 'open')` got 1267 (`derived_literal_gets_1267`).
- **Cause:** `GetDerivedType` gave every column the coercibility of a stored one.
- **Fix:** It keeps the expression's. As in MySQL, a column that is a bare aggregate has a stored one's.
- **Failed attempt:** `MIN` and `MAX` at first got a column's coercibility everywhere. They lost an explicit `COLLATE`, and a comparison missed rows. A second model found this by comparing both servers and the previous release.
- **Cost:** None.
- **Test:** `test/conformance/testdata/derived_coercibility.sql`.
