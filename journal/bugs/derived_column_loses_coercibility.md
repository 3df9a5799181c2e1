# A derived column compared like a stored one

- **Found by:** A model that did not write the code, by comparing joins of views and derived tables with MySQL 8.4.
- **Symptom:** A `DELETE` joined to a list of literals ignored the case of an `ascii_bin` key, and deleted a second row. A view of `IF(..., 'paid', 'open')` got 1267 (`derived_literal_gets_1267`).
- **Cause:** `GetDerivedType` gave every column the coercibility of a stored one.
- **Fix:** It keeps the expression's. The comparison with MySQL then showed that `MIN` and `MAX` do have a column's, even for a literal.
- **Cost:** None.
- **Test:** `test/conformance/testdata/derived_coercibility.sql`.
