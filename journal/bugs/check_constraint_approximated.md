# Accepted CHECK constraints were not kept

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `CHECK (json_valid(c))` rewrote `19.90` as `19.9`, and after a `MODIFY` a column with `CHECK (c >= 0)` stored -1.
- **Cause:** The first became the type `JSON`, and the second was dropped because the type implied it.
- **Fix:** From cluster version 3 both are stored with their column, shown and dropped by name. The text stays as it is, and invalid text gets 3819. A type that cannot keep a constraint is refused until it is dropped. Earlier tables, and those created during the upgrade, keep the type `JSON`.
- **Test:** `constraints.sql` in `test/conformance/testdata`, and `columnchanges.txt` in `sqlengine`.
