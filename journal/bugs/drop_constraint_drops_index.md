# DROP FOREIGN KEY and DROP CHECK dropped an index

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4.
- **Cause:** Every kind of constraint was parsed as `DROP INDEX`.
- **Fix:** The clause keeps its kind, and gets MySQL's error if no object of that kind has the name. `DROP CONSTRAINT` names a unique index or a `CHECK`.
- **Test:** `constraints.sql` in `test/conformance/testdata`.
