# An action on the input of a virtual column was refused

- **Found by:** A model that did not write the code, comparing definitions here and on MySQL 8.4.
- **Symptom:** `ON DELETE SET NULL` or `ON UPDATE CASCADE` on such a column got 1215.
- **Cause:** Virtual columns are stored, and actions evaluated no expressions.
- **Fix:** From cluster version 5, the action has the router compute the row's generated columns and check its constraints.
- **Cost:** Such an action compiles the table's expressions for each child.
- **Test:** `virtual_column_actions.sql` in `test/conformance/testdata`.
