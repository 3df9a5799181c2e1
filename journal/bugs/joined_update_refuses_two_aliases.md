# A joined UPDATE cannot change one row through two aliases

- **Found by:** A model that did not write the code, comparing random joined updates with MySQL 8.4.
- **Symptom:** `UPDATE t a JOIN t b ON a.id = b.id SET a.x = 1, b.y = 2` gets 1235, and nothing is applied. MySQL applies both assignments. Conversely, hotsplit accepted a change of the primary key in a table that is updated through two aliases, where MySQL gives 1706.
- **Cause:** Each alias computes a whole new row from the old one, so the second would undo the first.
- **Fix:** Each alias evaluates its assignments on the old row. The aliases then write only their assigned columns, in the order of `FROM`, and each counts its rows.
- **Tests:** `TestUpdateOfOneRowThroughTwoAliases` compares random statements with MySQL. `joined_update.sql` in `test/conformance/testdata` has 1706.
