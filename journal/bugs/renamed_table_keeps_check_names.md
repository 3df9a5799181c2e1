# A renamed table kept its generated CHECK names

- **Found by:** A model that did not write the code, running Django's `RenameModel` and then using the previous name again. Django read the other table's constraint, and the migration failed.
- **Cause:** No rename changed `<table>_chk_N`. Tables whose names share 54 characters got equal constraint names too.
- **Fix:** `catalog.RenameTable` renames them in both statements. A shortened name ends with a hash, and numbers continue after the highest one, as in MySQL.
- **Test:** `constraints.sql` in `test/conformance/testdata`, and `TestAlter/CheckNamesAreUnique` in `sqlengine`.
