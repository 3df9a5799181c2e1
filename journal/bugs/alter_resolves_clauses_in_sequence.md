# ALTER TABLE lost, narrowed or misplaced an index

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `DROP COLUMN ref, ADD COLUMN ref ...` dropped the unique index on `ref`.
- **Cause:** Each clause was resolved against the result of the previous one.
- **Fix:** `ddl.AlterTable` follows MySQL: drops, changes and renames use the old names; positions, new indexes and constraints the final ones. An added column takes the position of a dropped one of its name in each index.
- **Cost:** A statement can no longer change a column that it adds, as in MySQL.
- **Test:** `TestClausesAreResolvedTogetherAsInMySQL` in `test/conformance`, on seeded statements.
