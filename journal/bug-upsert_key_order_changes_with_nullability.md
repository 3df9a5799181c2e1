# A change of nullability changed which duplicate an upsert updates

- **Found by:** A model that did not write the code, comparing upserts with two duplicates with MySQL 8.4 after `MODIFY ... NOT NULL`.
- **Cause:** MySQL stores the keys in search order, and later sorts are stable. hotsplit sorted the declared order anew.
- **Fix:** `CREATE TABLE` stores the unique keys in search order, which also lets the stores evaluate the upserts of such a table.
- **Open:** `ALTER TABLE` does not reorder, because the validation of a schema change pairs indexes by position. The difference remains for older tables, for keys added later, and after a second change of nullability.
- **Test:** `upsert_keys.sql` in `test/conformance/testdata`. `TestUpsertKeyOrderAfterAlter` shows the open part.
