# A common table resolved its names where it was used

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. A misspelt column in a `WITH` clause became a reference to the row being deleted, and the `DELETE` removed every row.
- **Cause:** The definition was compiled under the parent of the block that used it.
- **Fix:** A common table records the block that encloses its declaration, and is compiled there. Every block between that one and the use depends on its outer references.
- **Test:** `common_table_scope.sql` in `test/conformance/testdata`.
